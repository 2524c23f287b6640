// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.13;

import {IChains} from "./IChains.sol";

/// Helpers for contracts that call, or are called from, other chains.
library Chains {
    IChains internal constant SYSTEM = IChains(address(0xf107));

    error WrongSender(address sender);

    /// The id of this network's chain number `number`. Every network's ids count from a multiple of 100.
    function id(uint256 number) internal view returns (uint256) {
        // No network has the id of Foundry's and Hardhat's own chain, which stands for a test network.
        if (block.chainid == 31_337) return 7_350_000 + number;
        return block.chainid - (block.chainid % 100) + number;
    }

    /// The same as `IChains.proxyOf`, without the call, and without checking that the chain exists.
    function proxyOf(uint256 chainId, address target) internal view returns (address) {
        if (chainId == block.chainid) return target;
        return address(uint160(uint256(keccak256(abi.encodePacked("flotilla.proxy", chainId, target)))));
    }

    /// Reverts unless the caller is `account` on chain `chainId`, which may be this chain.
    function requireSender(uint256 chainId, address account) internal view {
        if (msg.sender != proxyOf(chainId, account)) revert WrongSender(msg.sender);
    }

    /// The caller's own chain and address.
    function sender() internal view returns (uint256 chainId, address account) {
        (chainId, account) = SYSTEM.remoteOf(msg.sender);
        if (chainId == 0) return (block.chainid, msg.sender);
    }

    /// Calls `to` on any chain, this one included, and reverts as it does.
    function callOn(uint256 chainId, address to, uint256 value, bytes memory data) internal returns (bytes memory) {
        if (chainId != block.chainid) return SYSTEM.callOn{value: value}(chainId, to, data);
        _requireCode(to, data);
        (bool success, bytes memory output) = to.call{value: value}(data);
        return passOn(success, output);
    }

    /// A static call of `to` on any chain, this one included.
    function readOn(uint256 chainId, address to, bytes memory data) internal view returns (bytes memory) {
        if (chainId != block.chainid) return SYSTEM.readOn(chainId, to, data);
        _requireCode(to, data);
        (bool success, bytes memory output) = to.staticcall(data);
        return passOn(success, output);
    }

    /// Whether a call to `account` on this chain runs anything: its code, its EIP-7702 delegate's, or a precompile.
    function hasCode(address account) internal view returns (bool) {
        if (account.code.length == 23 && bytes3(account.code) == 0xef0100) {
            return address(uint160(uint184(bytes23(account.code)))).code.length > 0;
        }
        return account.code.length > 0 || (account > address(0) && account <= address(0x11)) || account == address(0x100);
    }

    /// Returns a call's output, or reverts with it.
    function passOn(bool success, bytes memory output) internal pure returns (bytes memory) {
        if (success) return output;
        assembly ("memory-safe") {
            revert(add(output, 32), mload(output))
        }
    }

    /// As a crossing does.
    function _requireCode(address to, bytes memory data) private view {
        if (data.length > 0 && !hasCode(to)) revert IChains.NoCode(block.chainid, to);
    }
}
