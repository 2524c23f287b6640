// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {CHAINS, Rejected, requirePeer} from "./Peer.sol";

/// Makes a half-applied transaction, or a read that mixes two snapshots, visible to a client.
contract Probe {
    /// Sums to zero over all chains, wrapping.
    uint256 public level;
    mapping(uint256 id => uint256) public marks;

    /// Writes `id` here and on each of `chainIds`, and moves `id` from this chain's level to each of theirs.
    function mark(uint256 id, uint256[] calldata chainIds, bool reject) external {
        marks[id] = id;
        for (uint256 i; i < chainIds.length; i++) {
            unchecked { level -= id; }
            CHAINS.callOn(chainIds[i], address(this), abi.encodeCall(this.take, (block.chainid, id)));
        }
        if (reject) revert Rejected();
    }

    function take(uint256 fromChain, uint256 id) external {
        requirePeer(fromChain, address(this));
        marks[id] = id;
        unchecked { level += id; }
    }

    function peek(uint256 id) public view returns (bool, uint256) {
        return (marks[id] == id, level);
    }

    /// Over `count` chains from `firstChainId`: a bit for each that shows `id`, and the sum of their levels.
    function look(uint256 id, uint256 firstChainId, uint256 count) public view returns (uint256 marked, uint256 total) {
        for (uint256 i; i < count; i++) {
            (bool shown, uint256 level_) = firstChainId + i == block.chainid
                ? peek(id)
                : abi.decode(CHAINS.readOn(firstChainId + i, address(this), abi.encodeCall(this.peek, (id))), (bool, uint256));
            if (shown) marked |= 1 << i;
            unchecked { total += level_; }
        }
    }
}
