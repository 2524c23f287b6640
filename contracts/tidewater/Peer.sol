// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {IChains} from "../IChains.sol";

IChains constant CHAINS = IChains(address(0xf107));

/// A planned failure: workloads set `reject` on a transaction's last step.
error Rejected();
error NotPeer();

/// Reverts unless the caller is `peer` on chain `chainId`.
function requirePeer(uint256 chainId, address peer) view {
    if (msg.sender != address(uint160(uint256(keccak256(abi.encodePacked("flotilla.proxy", chainId, peer)))))) {
        revert NotPeer();
    }
}
