// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {Hashes} from "@openzeppelin/contracts/utils/cryptography/Hashes.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

/// An append-only Merkle tree. It stores every full subtree's hash, so it can prove a leaf against any earlier root.
library MerkleLog {
    struct Tree {
        uint64 count;
        mapping(uint256 level => mapping(uint256 place => bytes32)) full;
    }

    function push(Tree storage tree, bytes32 node) internal {
        (uint256 level, uint256 place) = (0, tree.count++);
        tree.full[level][place] = node;
        while (place % 2 == 1) {
            node = Hashes.commutativeKeccak256(tree.full[level][place - 1], node);
            (level, place) = (level + 1, place / 2);
            tree.full[level][place] = node;
        }
    }

    /// The root of the first `count` leaves.
    function root(Tree storage tree, uint256 count) internal view returns (bytes32) {
        return _node(tree, Math.log2(count, Math.Rounding.Ceil), 0, count);
    }

    function proof(Tree storage tree, uint256 index, uint256 count) internal view returns (bytes32[] memory siblings) {
        siblings = new bytes32[](Math.log2(count, Math.Rounding.Ceil));
        for (uint256 level; level < siblings.length; level++) siblings[level] = _node(tree, level, (index >> level) ^ 1, count);
    }

    function _node(Tree storage tree, uint256 level, uint256 place, uint256 count) private view returns (bytes32) {
        if (place << level >= count) return 0;
        if ((place + 1) << level <= count) return tree.full[level][place];
        return Hashes.commutativeKeccak256(_node(tree, level - 1, 2 * place, count), _node(tree, level - 1, 2 * place + 1, count));
    }
}
