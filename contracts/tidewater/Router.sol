// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {ERC20} from "./ERC20.sol";
import {IRouter, RouterChecks} from "./IRouter.sol";
import {Pool, PoolFactory} from "./Pool.sol";

/// Routes to the embedded pools. Uniswap's Router02 takes its place under `--uniswap`.
contract Router is IRouter, RouterChecks {
    PoolFactory public immutable factory;

    constructor(PoolFactory factory_) {
        factory = factory_;
    }

    function swapExactTokensForTokens(uint256 amountIn, uint256 minOut, address[] calldata path, address to, uint256 deadline)
        external by(deadline) returns (uint256[] memory)
    {
        Pool pool = _pool(path);
        ERC20(path[0]).transferFrom(msg.sender, address(pool), amountIn);
        uint256 amountOut = pool.swap(path[0], to);
        if (amountOut < minOut) revert Slippage();
        return _amounts(amountIn, amountOut);
    }

    function getAmountsOut(uint256 amountIn, address[] calldata path) external view returns (uint256[] memory) {
        return _amounts(amountIn, _pool(path).quote(path[0], amountIn));
    }

    function addLiquidity(address a, address b, uint256 maxA, uint256 maxB, uint256 minA, uint256 minB, address to, uint256 deadline)
        external by(deadline) returns (uint256 amountA, uint256 amountB, uint256 shares)
    {
        Pool pool = factory.getPair(a, b);
        (uint256 reserveA, uint256 reserveB) = pool.reserves(a);
        (amountA, amountB) = (maxA, maxB);
        if (maxA * reserveB < maxB * reserveA) amountB = maxA * reserveB / reserveA;
        else if (reserveB != 0) amountA = maxB * reserveA / reserveB;
        if (amountA < minA || amountB < minB) revert Slippage();
        ERC20(a).transferFrom(msg.sender, address(pool), amountA);
        ERC20(b).transferFrom(msg.sender, address(pool), amountB);
        shares = pool.mint(to);
    }

    function removeLiquidity(address a, address b, uint256 shares, uint256 minA, uint256 minB, address to, uint256 deadline)
        external by(deadline) returns (uint256 amountA, uint256 amountB)
    {
        Pool pool = factory.getPair(a, b);
        pool.transferFrom(msg.sender, address(pool), shares);
        (amountA, amountB) = pool.burn(a, to);
        if (amountA < minA || amountB < minB) revert Slippage();
    }

    function _pool(address[] calldata path) private view returns (Pool) {
        if (path.length != 2) revert BadPath();
        return factory.getPair(path[0], path[1]);
    }
}
