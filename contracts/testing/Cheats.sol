// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

/// The few of Foundry's cheatcodes that the stand-in uses, so that it needs no particular forge-std.
interface Cheats {
    enum CallerMode { None, Broadcast, RecurrentBroadcast, Prank, RecurrentPrank }

    function accesses(address account) external view returns (bytes32[] memory reads, bytes32[] memory writes);
    function allowCheatcodes(address account) external;
    function chainId(uint256 id) external;
    function etch(address account, bytes calldata code) external;
    function getChainId() external view returns (uint256);
    function load(address account, bytes32 slot) external view returns (bytes32);
    function prank(address sender, address origin) external;
    function readCallers() external view returns (CallerMode mode, address sender, address origin);
    function record() external;
    function resetNonce(address account) external;
    function startPrank(address sender, address origin) external;
    function stopPrank() external;
    function store(address account, bytes32 slot, bytes32 value) external;
}

Cheats constant VM = Cheats(address(uint160(uint256(keccak256("hevm cheat code")))));
