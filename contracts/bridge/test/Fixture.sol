// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {MessageHashUtils} from "@openzeppelin/contracts/utils/cryptography/MessageHashUtils.sol";
import {Chains} from "../../Chains.sol";
import {Cheats, VM} from "../../testing/Cheats.sol";
import {TestChains} from "../../testing/TestChains.sol";
import {Bridge} from "../Bridge.sol";
import {Portal} from "../Portal.sol";
import {BRIDGE, COIN, Checkpoint, EXIT, Message, Withdrawal} from "../Protocol.sol";
import {StateProof} from "../StateProof.sol";
import {balanceSlot} from "../Wrapped.sol";
import {Refuser, Token} from "./Awkward.sol";

interface MoreCheats is Cheats {
    function addr(uint256 key) external pure returns (address);
    function deal(address account, uint256 balance) external;
    function expectRevert() external;
    function getCode(string calldata name) external view returns (bytes memory);
    function sign(uint256 key, bytes32 digest) external pure returns (uint8 v, bytes32 r, bytes32 s);
    function warp(uint256 time) external;
}

/// Both sides in one EVM. This contract is the owner, the depositor, the relayer and the attesters.
abstract contract Fixture {
    MoreCheats internal constant vm = MoreCheats(address(VM));
    Bridge internal constant bridge = Bridge(BRIDGE);
    Portal internal constant portal = Portal(address(0x9047a1));
    /// Every withdrawal goes here.
    address internal constant PAYEE = address(0xbeef);
    uint256 internal constant RESERVE = 2 ** 128;
    uint128 internal constant CAP = 100 ether;
    uint256 internal constant DELAY = 1 hours;
    /// Their keys are 1 and 2.
    uint256 internal constant USERS = 2;

    /// In the order of their addresses.
    uint256[] internal attesterKeys;
    /// Coin, and then a token for each quirk that the portal takes.
    address[] internal tokens;
    Message[] internal messages;
    Refuser internal refuser;
    uint64 private slot;

    receive() external payable {}

    function setUp() public virtual {
        TestChains.install();
        TestChains.declareAll();
        address[5] memory attesters;
        for (uint256 key = 100; attesterKeys.length < 5; key++) {
            if (uint160(vm.addr(key)) >> 157 != attesterKeys.length) continue;
            attesters[attesterKeys.length] = vm.addr(key);
            attesterKeys.push(key);
        }
        createAt(address(portal), "Portal.sol:Portal", abi.encode(this, attesters, 64, DELAY, CAP));
        createAt(BRIDGE, "Bridge.sol:Bridge", abi.encode(vm.getChainId(), portal, attesters));
        vm.deal(BRIDGE, RESERVE);
        refuser = new Refuser();
        tokens.push(COIN);
        for (uint8 quirk; quirk <= uint8(Token.Quirk.CallsBack); quirk++) tokens.push(newToken(Token.Quirk(quirk)));
    }

    function createAt(address place, string memory name, bytes memory arguments) private {
        vm.etch(place, bytes.concat(vm.getCode(name), arguments));
        (bool success, bytes memory code) = place.call("");
        assert(success && code.length <= 24_576);
        vm.etch(place, code);
    }

    function newToken(Token.Quirk quirk) internal returns (address) {
        Token token = new Token(quirk);
        token.mint(address(this), type(uint128).max);
        token.approve(address(portal), type(uint256).max);
        portal.list(address(token), CAP, "USD", 6);
        return address(token);
    }

    function balance(address token, address holder) internal view returns (uint256) {
        return token == COIN ? holder.balance : token.code.length == 0 ? 0 : Token(token).balanceOf(holder);
    }

    function bridged(address token, address holder) internal view returns (uint256) {
        return balance(token == COIN ? COIN : bridge.wrapped(token), holder);
    }

    function sign(uint256 key, bytes32 digest) internal pure returns (bytes memory) {
        (uint8 v, bytes32 r, bytes32 s) = vm.sign(key, digest);
        return abi.encodePacked(r, s, v);
    }

    function attest(bytes32 digest) internal view returns (bytes[3] memory) {
        return [sign(attesterKeys[0], digest), sign(attesterKeys[2], digest), sign(attesterKeys[4], digest)];
    }

    function digestOf(Checkpoint memory checkpoint) internal view returns (bytes32) {
        return keccak256(abi.encode("flotilla.checkpoint", portal.id(), portal.round(), checkpoint));
    }

    function deposit(address token, uint128 amount, uint8 chain, address to) internal {
        uint256 before = balance(token, address(portal));
        portal.deposit{value: token == COIN ? amount : 0}(token, amount, chain, to);
        uint128 arrived = uint128(balance(token, address(portal)) - before);
        messages.push(Message(chain, token, address(this), to, arrived, token == COIN ? bytes("") : abi.encode("USD", 6)));
    }

    function exit() internal {
        portal.exit(hex"02");
        messages.push(Message(EXIT, COIN, address(this), address(0), 0, hex"02"));
    }

    /// The call that delivers the messages before `end`.
    function delivery(uint256 end) internal view returns (bytes memory) {
        Message[] memory batch = new Message[](end - bridge.delivered());
        for (uint256 i; i < batch.length; i++) batch[i] = messages[end - batch.length + i];
        return abi.encodeCall(bridge.deliver, (batch, attest(keccak256(abi.encode("flotilla.queue", portal.queueHash(end))))));
    }

    function withdraw(uint256 key, uint8 chain, address token, uint256 amount) internal {
        (address user, uint256 value, uint256 first) = (vm.addr(key), token == COIN ? amount : 0, Chains.id(1));
        TestChains.select(Chains.id(chain));
        vm.prank(user, user);
        if (chain == 1) bridge.withdraw{value: value}(token, amount, PAYEE);
        else Chains.SYSTEM.callOn{value: value}(first, BRIDGE, abi.encodeCall(bridge.withdraw, (token, amount, PAYEE)));
        TestChains.select(first);
    }

    /// Each user's balance of each token, as the only leaf of a chain of its own.
    function holdings() internal view returns (Portal.Holding[] memory all) {
        all = new Portal.Holding[](USERS * tokens.length);
        (bytes32[] memory roots, bytes32[] memory none) = (new bytes32[](all.length), new bytes32[](0));
        for (uint8 i; i < all.length; i++) {
            (address user, address token) = (vm.addr(1 + (i % USERS)), tokens[i / USERS]);
            all[i] = Portal.Holding(i + 1, token, bridged(token, user), 0, 0, roots, none);
            roots[i] = token == COIN
                ? StateProof.rootOfAccount(user, 0, uint128(all[i].amount), 0, none)
                : StateProof.rootOfWord(bridge.wrapped(token), balanceSlot(user), all[i].amount, none);
        }
    }

    function nextCheckpoint() internal returns (Checkpoint memory it) {
        (it.delivered, it.queueHash, it.withdrawals, it.withdrawalRoot) = bridge.summary();
        (it.slot, it.served, it.stateRoots) = (++slot, it.delivered, keccak256(abi.encodePacked(holdings()[0].stateRoots)));
    }

    function posting(Checkpoint memory checkpoint) internal view returns (bytes memory) {
        return abi.encodeCall(portal.post, (checkpoint, attest(digestOf(checkpoint))));
    }

    function claiming(uint256 number, uint256 index) internal view returns (bytes memory) {
        (,,, uint64 count,,,,) = portal.checkpoints(number);
        (Withdrawal memory withdrawal, bytes32[] memory proof) = bridge.prove(index, count);
        return abi.encodeCall(portal.claim, (number, index, withdrawal, proof));
    }

    function escaping(Portal.Holding memory holding, uint256 key) internal pure returns (bytes memory) {
        return abi.encodeCall(portal.escape, (holding, sign(key, MessageHashUtils.toEthSignedMessageHash(bytes("flotilla.escape")))));
    }

    function refunding(uint256 index) internal view returns (bytes memory) {
        return abi.encodeCall(portal.refund, (index, messages[index]));
    }

    function wait(uint256 time) internal {
        vm.warp(block.timestamp + time);
    }

    function succeeds(address target, bytes memory data) internal {
        (bool success, bytes memory output) = target.call(data);
        Chains.passOn(success, output);
    }
}
