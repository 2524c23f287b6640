// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {Blake3} from "./Blake3.sol";

/// The state root that a value and its siblings lead to, in the format of docs/reference/formats.md.
/// Siblings run from the root down.
library StateProof {
    bytes32 private constant LEAF = bytes32(uint256(1) << 255);
    /// The format's version, and the kind of value.
    bytes2 private constant ACCOUNT = 0x0101;
    bytes2 private constant WORD = 0x0102;

    /// `codeHash` is zero for an account with no code.
    function rootOfAccount(address account, uint64 nonce, uint128 balance, bytes32 codeHash, bytes32[] memory siblings)
        internal
        pure
        returns (bytes32)
    {
        bytes memory code = codeHash == 0 ? abi.encodePacked(false) : abi.encodePacked(true, uint8(32), codeHash);
        bytes memory key = abi.encodePacked(account, bytes32(0), uint96(0));
        return _root(key, abi.encodePacked(ACCOUNT, _varint(nonce), _sized(balance), code), siblings);
    }

    function rootOfWord(address account, bytes32 slot, uint256 word, bytes32[] memory siblings) internal pure returns (bytes32) {
        return _root(abi.encodePacked(account, slot, uint96(1)), abi.encodePacked(WORD, _sized(word)), siblings);
    }

    /// A value has at most 63 bytes: 2, 10 for a nonce, 17 for a balance and 34 for a code hash.
    function _root(bytes memory key, bytes memory value, bytes32[] memory siblings) private pure returns (bytes32 node) {
        bytes32 path = Blake3.hash(key);
        bytes32 valueHash = Blake3.hash(abi.encodePacked(value, new bytes(63 - value.length), uint8(value.length)));
        node = Blake3.hash(abi.encode(path, valueHash)) | LEAF;
        for (uint256 depth = siblings.length; depth > 0; depth--) {
            bool isRight = (uint256(path) >> (256 - depth)) & 1 == 1;
            bytes32 sibling = siblings[depth - 1];
            node = Blake3.hash(isRight ? abi.encode(sibling, node) : abi.encode(node, sibling)) & ~LEAF;
        }
    }

    /// Seven bits a byte, lowest first.
    function _varint(uint64 number) private pure returns (bytes memory out) {
        for (; number >= 0x80; number >>= 7) out = abi.encodePacked(out, uint8(number) | 0x80);
        return abi.encodePacked(out, uint8(number));
    }

    /// A length, and then big-endian bytes with no leading zero.
    function _sized(uint256 number) private pure returns (bytes memory out) {
        for (; number > 0; number >>= 8) out = abi.encodePacked(uint8(number), out);
        return abi.encodePacked(uint8(out.length), out);
    }
}
