// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {Create2} from "@openzeppelin/contracts/utils/Create2.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {Hashes} from "@openzeppelin/contracts/utils/cryptography/Hashes.sol";
import {Chains} from "../Chains.sol";
import {MerkleLog} from "./MerkleLog.sol";
import {Attested, COIN, EXIT, Message, ROTATION, Rotation, Withdrawal, extend, leafOf} from "./Protocol.sol";
import {CREATE2_FACTORY, Wrapped, wrappedAddress} from "./Wrapped.sol";

/// What the bridge needs on a recipient's chain, so as to run none of its code.
contract CodeProbe {
    function hasCode(address account) external view returns (bool) {
        return Chains.hasCode(account);
    }

    /// Pays a key without calling its EIP-7702 delegate, by the init code `PUSH20 key SELFDESTRUCT`.
    function payKey(address key) external payable {
        require(key.code.length == 0 || bytes3(key.code) == 0xef0100);
        bytes memory initCode = abi.encodePacked(hex"73", key, hex"ff");
        assembly ("memory-safe") {
            if iszero(create(callvalue(), add(initCode, 32), mload(initCode))) { revert(0, 0) }
        }
    }
}

/// The portal's counterpart on chain 1. Genesis gives it a reserve of coin, which only deposits release. It has no owner.
contract Bridge is Attested, ReentrancyGuardTransient {
    using MerkleLog for MerkleLog.Tree;

    /// Coin's first delivery to a chain deploys the probe there.
    uint256 private constant COIN_GAS = 500_000;
    /// A token's first delivery to a chain deploys it there.
    uint256 private constant TOKEN_GAS = 2_000_000;
    uint256 private constant GAS_TO_CALL = 10_000;

    address public immutable portal;
    uint64 public delivered;
    bytes32 public queueHash;
    /// The deposits that are taken and not paid: coin for an account with code, and any whose payment failed.
    /// The portal knows where they are stored, by `creditSlot`.
    mapping(uint256 index => Message) public credits;
    mapping(uint256 index => Withdrawal) public withdrawals;
    MerkleLog.Tree private tree;
    /// The sender of each withdrawal whose transaction it signed itself, and otherwise zero. It is the leaf's first sibling.
    mapping(uint256 index => bytes32) private signers;

    event Delivered(uint256 indexed index);
    event Credited(uint256 indexed index);
    event Withdrawn(uint256 indexed index, address indexed token, address indexed to, uint256 amount);

    error BadArgument();
    error TooLittleGas();
    error NoCredit();
    error NotAllowed();

    constructor(uint256 ethereumChainId, address portal_, address[5] memory attesters) Attested(attesters) {
        portal = portal_;
        queueHash = keccak256(abi.encode(ethereumChainId, portal_));
    }

    /// Takes the portal's next messages. The signatures are of the hash that they lead to, so each is taken once, in order.
    /// It runs no recipient's code, which could make a builder refuse the transaction, and so stop the queue.
    function deliver(Message[] calldata messages, bytes[3] calldata signatures) external nonReentrant {
        bytes32 hash = queueHash;
        for (uint256 i; i < messages.length; i++) hash = extend(hash, messages[i]);
        _requireQuorum(keccak256(abi.encode("flotilla.queue", hash)), signatures);
        queueHash = hash;
        for (uint256 i; i < messages.length; i++) {
            uint256 index = delivered++;
            if (messages[i].chain == ROTATION) {
                _replaceAttesters(abi.decode(messages[i].data, (Rotation)));
                continue;
            }
            bool isExit = messages[i].chain == EXIT;
            if (isExit && messages[i].data.length != 32) continue;
            uint256 allowance = messages[i].token == COIN ? COIN_GAS : TOKEN_GAS;
            // Otherwise a relayer could make a good delivery fail.
            require(gasleft() >= (allowance * 64) / 63 + GAS_TO_CALL, TooLittleGas());
            if (isExit) {
                try this.demand{gas: allowance}(uint256(bytes32(messages[i].data)), messages[i].from) {} catch {}
                continue;
            }
            try this.pay{gas: allowance}(index, messages[i]) {}
            catch {
                credits[index] = messages[i];
                emit Credited(index);
            }
        }
    }

    /// Pays a credit, with all the caller's gas. Anyone may call it.
    function retry(uint256 index) external nonReentrant {
        _pay(index, _takeCredit(index));
    }

    /// Turns a credit into a withdrawal to its depositor. The recipient may call it, or the depositor from any chain.
    function sendBack(uint256 index) external nonReentrant {
        Message memory credit = _takeCredit(index);
        (uint256 chainId, address caller) = Chains.sender();
        require(caller == credit.from || (caller == credit.to && chainId == Chains.id(credit.chain)), NotAllowed());
        _record(Withdrawal(credit.token, credit.from, credit.amount), caller);
    }

    /// Takes the call's value, or burns the caller's tokens on the caller's own chain. `token` and `to` are Ethereum's addresses.
    function withdraw(address token, uint256 amount, address to) external payable nonReentrant returns (uint256 index) {
        require(amount > 0 && to != address(0) && to != portal && msg.value == (token == COIN ? amount : 0), BadArgument());
        (uint256 chainId, address holder) = Chains.sender();
        if (token != COIN) Chains.callOn(chainId, wrapped(token), 0, abi.encodeCall(Wrapped.burn, (holder, amount)));
        return _record(Withdrawal(token, to, amount), holder);
    }

    /// It is external only so that it can fail alone.
    function pay(uint256 index, Message calldata message) external {
        require(msg.sender == address(this), NotAllowed());
        if (message.token != COIN || !_hasCode(Chains.id(message.chain), message.to)) _pay(index, message);
        else _payKey(index, message, message.from);
    }

    /// Serves an exit that is a credit's number. It too is external only so that it can fail alone.
    function demand(uint256 index, address sender) external {
        require(msg.sender == address(this), NotAllowed());
        _payKey(index, _takeCredit(index), sender);
    }

    function wrapped(address token) public pure returns (address) {
        return wrappedAddress(token, keccak256(type(Wrapped).creationCode));
    }

    /// Reverts if the token is not deployed on that chain.
    function supplyOn(uint256 chainId, address token) external view returns (uint256) {
        return abi.decode(Chains.readOn(chainId, wrapped(token), abi.encodeCall(IERC20.totalSupply, ())), (uint256));
    }

    /// The bridge's part of a checkpoint.
    function summary() external view returns (uint64, bytes32, uint64 withdrawalCount, bytes32 withdrawalRoot) {
        return (delivered, queueHash, tree.count, tree.root(tree.count));
    }

    /// What the portal needs to pay a withdrawal, against a checkpoint that has `count` of them.
    function prove(uint256 index, uint256 count) external view returns (Withdrawal memory, bytes32[] memory proof) {
        require(index < count && count <= tree.count, BadArgument());
        bytes32[] memory above = tree.proof(index, count);
        proof = new bytes32[](1 + above.length);
        proof[0] = signers[index];
        for (uint256 i; i < above.length; i++) proof[1 + i] = above[i];
        return (withdrawals[index], proof);
    }

    function _pay(uint256 index, Message memory message) private {
        uint256 chainId = Chains.id(message.chain);
        if (message.token == COIN) {
            Chains.callOn(chainId, message.to, message.amount, "");
        } else {
            try this.supplyOn(chainId, message.token) {}
            catch {
                Chains.callOn(chainId, CREATE2_FACTORY, 0, bytes.concat(abi.encode(message.token), type(Wrapped).creationCode));
            }
            Chains.callOn(chainId, wrapped(message.token), 0, abi.encodeCall(Wrapped.mint, (message.to, message.amount, message.data)));
        }
        emit Delivered(index);
    }

    /// A key that the network ignores needs coin for its exits. Its delegate and its logs miss this, so the key must ask.
    function _payKey(uint256 index, Message memory message, address asker) private {
        require(message.token == COIN && asker == message.to, NotAllowed());
        uint256 chainId = Chains.id(message.chain);
        Chains.callOn(chainId, _probeOn(chainId), message.amount, abi.encodeCall(CodeProbe.payKey, (message.to)));
        emit Delivered(index);
    }

    function _hasCode(uint256 chainId, address account) private returns (bool) {
        if (chainId == block.chainid) return Chains.hasCode(account);
        return abi.decode(Chains.readOn(chainId, _probeOn(chainId), abi.encodeCall(CodeProbe.hasCode, (account))), (bool));
    }

    function _probeOn(uint256 chainId) private returns (address probe) {
        probe = Create2.computeAddress(0, keccak256(type(CodeProbe).creationCode), CREATE2_FACTORY);
        if (chainId == block.chainid && probe.code.length > 0) return probe;
        try Chains.SYSTEM.readOn(chainId, probe, abi.encodeCall(CodeProbe.hasCode, (probe))) {}
        catch {
            Chains.callOn(chainId, CREATE2_FACTORY, 0, bytes.concat(bytes32(0), type(CodeProbe).creationCode));
        }
    }

    function _takeCredit(uint256 index) private returns (Message memory credit) {
        credit = credits[index];
        require(credit.amount > 0, NoCredit());
        delete credits[index];
    }

    function _record(Withdrawal memory withdrawal, address sender) private returns (uint256 index) {
        index = tree.count;
        withdrawals[index] = withdrawal;
        // From another chain, both are the signer's proxy.
        if (msg.sender == tx.origin) signers[index] = bytes32(uint256(uint160(sender)));
        tree.push(Hashes.commutativeKeccak256(leafOf(index, withdrawal), signers[index]));
        emit Withdrawn(index, withdrawal.token, withdrawal.to, withdrawal.amount);
    }
}
