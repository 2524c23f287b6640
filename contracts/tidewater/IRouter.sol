// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

/// The part of Uniswap V2's router interface that the workloads use. Paths have two tokens.
interface IRouter {
    function swapExactTokensForTokens(uint256 amountIn, uint256 minOut, address[] calldata path, address to, uint256 deadline)
        external returns (uint256[] memory amounts);

    function getAmountsOut(uint256 amountIn, address[] calldata path) external view returns (uint256[] memory amounts);

    function addLiquidity(address a, address b, uint256 maxA, uint256 maxB, uint256 minA, uint256 minB, address to, uint256 deadline)
        external returns (uint256 amountA, uint256 amountB, uint256 shares);

    function removeLiquidity(address a, address b, uint256 shares, uint256 minA, uint256 minB, address to, uint256 deadline)
        external returns (uint256 amountA, uint256 amountB);
}

abstract contract RouterChecks {
    error Expired();
    error Slippage();
    error BadPath();

    modifier by(uint256 deadline) {
        if (block.timestamp > deadline) revert Expired();
        _;
    }

    function _amounts(uint256 amountIn, uint256 amountOut) internal pure returns (uint256[] memory amounts) {
        amounts = new uint256[](2);
        (amounts[0], amounts[1]) = (amountIn, amountOut);
    }
}
