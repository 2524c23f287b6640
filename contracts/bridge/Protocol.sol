// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";

// Where genesis puts the bridge, on chain 1.
address constant BRIDGE = address(0xf108);
// Stands for ETH on Ethereum, and for the native coin on Flotilla.
address constant COIN = address(0);
// The `chain` of a message that is an exit.
uint8 constant EXIT = 0;
// The `chain` of a message that carries a `Rotation`.
uint8 constant ROTATION = 255;

/// An item of the portal's queue: a deposit, an exit or a rotation.
struct Message {
    uint8 chain;
    address token;
    address from;
    address to;
    uint128 amount;
    /// A token's ABI-encoded symbol and decimals, an exit's signed transaction, or an ABI-encoded rotation.
    bytes data;
}

struct Withdrawal {
    address token;
    address to;
    uint256 amount;
}

/// What attesters say of one final slot.
struct Checkpoint {
    uint64 slot;
    /// How many messages the bridge had taken.
    uint64 delivered;
    /// How many of those come before the first exit that is still owed.
    uint64 served;
    uint64 withdrawals;
    bytes32 recordHash;
    /// The hash of every chain's state root, in order.
    bytes32 stateRoots;
    /// The queue's hash after `delivered` messages.
    bytes32 queueHash;
    bytes32 withdrawalRoot;
}

/// A change of the keys that the portal trusts. Each of `joining` takes the place of one of `leaving`.
struct Rotation {
    address[] leaving;
    address[] joining;
    /// The trustee from then on, who may be the same.
    address trustee;
}

function extend(bytes32 queueHash, Message memory message) pure returns (bytes32) {
    return keccak256(abi.encode(queueHash, message));
}

/// It hashes 128 bytes and an inner node hashes 64, so neither can pass for the other.
function leafOf(uint256 index, Withdrawal memory withdrawal) pure returns (bytes32) {
    return keccak256(abi.encode(index, withdrawal));
}

/// Where `Bridge` stores a credit's amount.
function creditSlot(uint256 index) pure returns (bytes32) {
    return bytes32(uint256(keccak256(abi.encode(index, 3))) + 3);
}

/// Five attesters, of which three must sign.
abstract contract Attested {
    mapping(address => bool) public isAttester;

    error BadAttesters();
    error NoQuorum();

    constructor(address[5] memory attesters) {
        for (uint256 i; i < attesters.length; i++) {
            require(attesters[i] != address(0) && !isAttester[attesters[i]], BadAttesters());
            isAttester[attesters[i]] = true;
        }
    }

    function _replaceAttesters(Rotation memory rotation) internal {
        for (uint256 i; i < rotation.leaving.length; i++) {
            delete isAttester[rotation.leaving[i]];
            isAttester[rotation.joining[i]] = true;
        }
    }

    /// The signers' addresses must rise, so none counts twice.
    function _requireQuorum(bytes32 digest, bytes[3] calldata signatures) internal view {
        address last;
        for (uint256 i; i < signatures.length; i++) {
            address signer = ECDSA.recover(digest, signatures[i]);
            require(signer > last && isAttester[signer], NoQuorum());
            last = signer;
        }
    }
}
