// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {MessageHashUtils} from "@openzeppelin/contracts/utils/cryptography/MessageHashUtils.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {Chains} from "../../Chains.sol";
import {Cheats, VM} from "../../testing/Cheats.sol";
import {TestChains} from "../../testing/TestChains.sol";
import {Blake3} from "../Blake3.sol";
import {Bridge} from "../Bridge.sol";
import {Portal} from "../Portal.sol";
import {BRIDGE, COIN, Checkpoint, EXIT, Message, ROTATION, Rotation, Withdrawal, creditSlot} from "../Protocol.sol";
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
    address internal constant PORTAL = address(0x9047a1);
    Portal internal constant portal = Portal(PORTAL);
    /// Withdrawals go here, unless they name another.
    address internal constant PAYEE = address(0xbeef);
    address internal constant TRUSTEE = address(0x7005);
    uint256 internal constant RESERVE = 2 ** 128;
    uint256 internal constant GENESIS_COIN = 5 ether;
    uint128 internal constant CAP = 100 ether;
    uint256 internal constant DELAY = 1 hours;
    /// Their keys are 1 and 2.
    uint256 internal constant USERS = 2;
    /// The users, and a contract.
    uint256 internal constant HOLDERS = USERS + 1;

    /// The portal's. The first are in the order of their addresses.
    uint256[] internal attesterKeys;
    /// Coin, and then a token for each quirk that the portal takes.
    address[] internal tokens;
    Message[] internal messages;
    Refuser internal refuser;
    address internal pool;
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
        createAt(address(portal), "Portal.sol:Portal", abi.encode(this, attesters, 64, DELAY, CAP, TRUSTEE), GENESIS_COIN);
        createAt(BRIDGE, "Bridge.sol:Bridge", abi.encode(vm.getChainId(), portal, attesters), 0);
        vm.deal(BRIDGE, RESERVE);
        (refuser, pool) = (new Refuser(), address(new Refuser()));
        tokens.push(COIN);
        for (uint8 quirk; quirk <= uint8(Token.Quirk.CallsBack); quirk++) tokens.push(newToken(Token.Quirk(quirk)));
    }

    function createAt(address place, string memory name, bytes memory arguments, uint256 value) internal {
        vm.etch(place, bytes.concat(vm.getCode(name), arguments));
        (bool success, bytes memory code) = place.call{value: value}("");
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
        return signAll([attesterKeys[0], attesterKeys[2], attesterKeys[4]], digest);
    }

    /// In the order of their addresses.
    function signAll(uint256[3] memory keys, bytes32 digest) internal pure returns (bytes[3] memory) {
        for (uint256 i; i < 3; i++) {
            if (vm.addr(keys[i % 2]) > vm.addr(keys[i % 2 + 1])) (keys[i % 2], keys[i % 2 + 1]) = (keys[i % 2 + 1], keys[i % 2]);
        }
        return [sign(keys[0], digest), sign(keys[1], digest), sign(keys[2], digest)];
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

    function demand(address sender, uint256 credit) internal {
        vm.prank(sender, sender);
        portal.exit(abi.encode(credit));
        messages.push(Message(EXIT, COIN, sender, address(0), 0, abi.encode(credit)));
    }

    /// The call that delivers the messages before `end`.
    function delivery(uint256 end) internal view returns (bytes memory) {
        return delivery(end, [attesterKeys[0], attesterKeys[2], attesterKeys[4]]);
    }

    function delivery(uint256 end, uint256[3] memory keys) internal view returns (bytes memory) {
        Message[] memory batch = new Message[](end - bridge.delivered());
        for (uint256 i; i < batch.length; i++) batch[i] = messages[end - batch.length + i];
        return abi.encodeCall(bridge.deliver, (batch, signAll(keys, keccak256(abi.encode("flotilla.queue", portal.queueHash(end))))));
    }

    function withdraw(uint256 key, uint8 chain, address token, uint256 amount) internal {
        withdraw(key, chain, token, amount, PAYEE);
    }

    function withdraw(uint256 key, uint8 chain, address token, uint256 amount, address to) internal {
        (address user, uint256 value, uint256 first) = (vm.addr(key), token == COIN ? amount : 0, Chains.id(1));
        TestChains.select(Chains.id(chain));
        vm.prank(user, user);
        if (chain == 1) bridge.withdraw{value: value}(token, amount, to);
        else Chains.SYSTEM.callOn{value: value}(first, BRIDGE, abi.encodeCall(bridge.withdraw, (token, amount, to)));
        TestChains.select(first);
    }

    function holderOf(uint256 holding) internal view returns (address) {
        return holding % HOLDERS == USERS ? pool : vm.addr(1 + (holding % HOLDERS));
    }

    function creditOf(uint256 index) internal view returns (uint256 amount) {
        (,,,, amount,) = bridge.credits(index);
    }

    /// The largest number if there is none.
    function oldestCredit() internal view returns (uint256 index) {
        while (index < messages.length && creditOf(index) == 0) index++;
        if (index == messages.length) return type(uint256).max;
    }

    /// Each holder's balance of each token, on a chain of its own. Chain 1 has only the oldest credit.
    function holdings() internal view returns (Portal.Holding[] memory all) {
        all = new Portal.Holding[](HOLDERS * tokens.length);
        (bytes32[] memory roots, bytes32 place) = (new bytes32[](1 + all.length), creditSlot(oldestCredit()));
        roots[0] = StateProof.rootOfWord(BRIDGE, place, uint256(vm.load(BRIDGE, place)), new bytes32[](0));
        for (uint256 i; i < all.length; i++) {
            (Portal.Holding memory it,) = holdingOf(i, bridged(tokens[i / HOLDERS], holderOf(i)), roots);
            all[i] = it;
            roots[i + 1] = it.token == COIN
                ? StateProof.rootOfAccount(holderOf(i), 0, uint128(it.amount), it.codeHash, it.siblings)
                : StateProof.rootOfWord(bridge.wrapped(it.token), balanceSlot(holderOf(i)), it.amount, it.siblings);
        }
    }

    /// A holding is its chain's only leaf, except that the contract's account lies beside each of its tokens.
    function holdingOf(uint256 i, uint256 amount, bytes32[] memory roots) internal view returns (Portal.Holding memory it, Portal.Holding memory account) {
        bytes32[] memory none;
        it = Portal.Holding(uint8(i + 2), tokens[i / HOLDERS], amount, 0, codeHashOf(holderOf(i)), roots, none);
        if (it.token == COIN || holderOf(i) != pool) return (it, it);
        address wrapped = bridge.wrapped(it.token);
        bytes32 difference = Blake3.hash(abi.encodePacked(pool, bytes32(0), uint96(0))) ^ Blake3.hash(abi.encodePacked(wrapped, balanceSlot(pool), uint96(1)));
        uint256 shared = 255 - Math.log2(uint256(difference));
        account = Portal.Holding(it.chain, COIN, 0, 0, it.codeHash, roots, new bytes32[](shared + 1));
        account.siblings[shared] = StateProof.rootOfWord(wrapped, balanceSlot(pool), amount, none);
        it.siblings = new bytes32[](shared + 1);
        it.siblings[shared] = StateProof.rootOfAccount(pool, 0, 0, it.codeHash, none);
    }

    function codeHashOf(address account) internal view returns (bytes32) {
        return account.code.length > 0 ? account.codehash : bytes32(0);
    }

    function nextCheckpoint() internal returns (Checkpoint memory it) {
        (it.delivered, it.queueHash, it.withdrawals, it.withdrawalRoot) = bridge.summary();
        (it.slot, it.served, it.stateRoots) = (++slot, it.delivered, keccak256(abi.encodePacked(holdings()[0].stateRoots)));
    }

    function posting(Checkpoint memory checkpoint) internal view returns (bytes memory) {
        return abi.encodeCall(portal.post, (checkpoint, attest(digestOf(checkpoint))));
    }

    function claiming(uint256 number, uint256 index) internal view returns (bytes memory) {
        return claiming(portal.claim.selector, number, index);
    }

    function claiming(bytes4 selector, uint256 number, uint256 index) internal view returns (bytes memory) {
        (,,, uint64 count,,,,) = portal.checkpoints(number);
        (Withdrawal memory withdrawal, bytes32[] memory proof) = bridge.prove(index, count);
        return abi.encodeWithSelector(selector, number, index, withdrawal, proof);
    }

    function escaping(Portal.Holding memory holding, uint256 key) internal pure returns (bytes memory) {
        return abi.encodeCall(portal.escape, (holding, sign(key, MessageHashUtils.toEthSignedMessageHash(bytes("flotilla.escape")))));
    }

    function refunding(uint256 index) internal view returns (bytes memory) {
        return abi.encodeCall(portal.refund, (index, messages[index]));
    }

    function refundingCredit(uint256 index, bytes32[] memory stateRoots) internal view returns (bytes memory) {
        return abi.encodeCall(portal.refundCredit, (index, messages[index], stateRoots, new bytes32[](0)));
    }

    function vetoing(uint256 key, Checkpoint memory checkpoint) internal view returns (bytes memory) {
        return abi.encodeCall(portal.veto, (sign(key, keccak256(abi.encode("flotilla.veto", portal.id(), portal.round(), checkpoint)))));
    }

    function replacing(uint256 oldKey, uint256 newKey, address trustee) internal pure returns (Rotation memory it) {
        it = Rotation(new address[](1), new address[](1), trustee);
        (it.leaving[0], it.joining[0]) = (vm.addr(oldKey), vm.addr(newKey));
    }

    function approvalOf(Rotation memory rotation) internal view returns (bytes32) {
        return keccak256(abi.encode("flotilla.rotation", portal.id(), portal.rotationNonce(), keccak256(abi.encode(rotation))));
    }

    function announcing(Rotation memory rotation) internal view returns (bytes memory) {
        return abi.encodeCall(portal.announceRotation, (rotation, attest(approvalOf(rotation))));
    }

    function messageOf(Rotation memory rotation) internal pure returns (Message memory) {
        return Message(ROTATION, COIN, address(0), address(0), 0, abi.encode(rotation));
    }

    function wait(uint256 time) internal {
        vm.warp(block.timestamp + time);
    }

    function freeze() internal {
        exit();
        wait(7 days);
    }

    function fails(address target, bytes memory data, bytes4 reason) internal {
        (bool success, bytes memory output) = target.call(data);
        require(!success, "it succeeded");
        Chains.passOn(bytes4(output) == reason, output);
    }

    function succeeds(address target, bytes memory data) internal {
        (bool success, bytes memory output) = target.call(data);
        Chains.passOn(success, output);
    }
}
