// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

/// Stands in for the system contract while genesis runs a workload's constructors and set-up calls, one chain at a time.
contract GenesisChains {
    struct Remote { uint256 chainId; address target; }

    mapping(address => Remote) public remoteOf;

    /// Tells genesis to put a proxy's code there.
    event Opened(address proxy, uint64 chainId, address target);

    function proxyOf(uint256 chainId, address target) public view returns (address) {
        if (chainId == block.chainid) return target;
        return address(uint160(uint256(keccak256(abi.encodePacked("flotilla.proxy", chainId, target)))));
    }

    function open(uint256 chainId, address target) external returns (address proxy) {
        proxy = proxyOf(chainId, target);
        if (chainId != block.chainid) {
            remoteOf[proxy] = Remote(chainId, target);
            emit Opened(proxy, uint64(chainId), target);
        }
    }

    fallback() external {
        revert("genesis cannot call another chain");
    }
}
