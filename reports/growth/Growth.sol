// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

interface IVault {
    function touch(uint256 slot) external;
}

/// Makes new accounts, and reads that cannot be predicted.
contract Growth {
    mapping(bytes32 => bytes32) private next;

    /// Pays a wei to each of three accounts.
    function pay(address[3] calldata accounts) external payable {
        for (uint256 i; i < 3; i++) payable(accounts[i]).transfer(1);
    }

    /// Stores a list of four links.
    function link(bytes32 at, uint256 salt) external {
        for (uint256 i; i < 4; i++) at = next[at] = keccak256(abi.encode(at, salt));
    }

    /// Follows a list, and rewrites the cold key that each link names.
    function walk(bytes32 at, IVault vault, uint256 coldKeys) external {
        while ((at = next[at]) != 0) vault.touch(uint256(at) % coldKeys);
    }
}
