// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.4;

/// The system contract, at 0x000000000000000000000000000000000000f107 on every chain.
interface IChains {
    struct Leg { uint256 chainId; address to; uint256 value; bytes data; }

    error UndeclaredChain(uint256 chainId);
    error UnknownChain(uint256 chainId);
    /// A leg of `run` failed with no revert data. Legs count from 0.
    error LegFailed(uint256 index, uint256 chainId);
    /// A crossing or a leg has calldata, and its target has no code to run.
    error NoCode(uint256 chainId, address target);

    /// Only as a transaction's direct target. Calls each leg on its chain as the signer, spending the signer's
    /// balance there. If any leg fails, all revert. One signature can therefore spend on every chain it names.
    function run(Leg[] calldata legs) external returns (bytes[] memory results);

    /// Synchronous call on another chain. Return data, revert data and native value pass through.
    function callOn(uint256 chainId, address to, bytes calldata data) external payable returns (bytes memory);
    function readOn(uint256 chainId, address to, bytes calldata data) external view returns (bytes memory);

    /// The address that stands for (chainId, target) on every other chain; `target` itself on its own chain.
    /// The last 20 bytes of keccak256(abi.encodePacked("flotilla.proxy", chainId, target)).
    function proxyOf(uint256 chainId, address target) external view returns (address);

    /// Puts forwarding code at that address, on the calling chain only. Anyone may call it, any number of times.
    /// Ordinary calls to the proxy then continue on the other chain: `IERC20(proxy).balanceOf(x)`.
    function open(uint256 chainId, address target) external returns (address proxy);

    /// Only as a transaction's direct target. Replaces the signer's standing declaration on this home chain: chains that
    /// all its later transactions declare. It is for tools that cannot add an access list, and it starts empty.
    function declare(uint256[] calldata chainIds) external;

    /// The inverse of `proxyOf` for an opened proxy, and for the sender of a crossing that is under way. Otherwise zeros.
    function remoteOf(address proxy) external view returns (uint256 chainId, address target);
}
