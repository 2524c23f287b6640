// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {ERC20} from "./ERC20.sol";
import {IRouter, RouterChecks} from "./IRouter.sol";

interface IV3Pool {
    function token0() external view returns (ERC20);
    function token1() external view returns (ERC20);
    function slot0() external view returns (uint160 sqrtPriceX96);
    function swap(address to, bool zeroForOne, int256 amount, uint160 limit, bytes calldata data) external returns (int256, int256);
    function mint(address owner, int24 lower, int24 upper, uint128 liquidity, bytes calldata data) external returns (uint256, uint256);
    function burn(int24 lower, int24 upper, uint128 liquidity) external returns (uint256, uint256);
    function collect(address to, int24 lower, int24 upper, uint128 max0, uint128 max1) external returns (uint128, uint128);
}

/// Gives one Uniswap V3 pool (0.3% fee) the same router interface as the other pools.
/// Its own token is a share in a full-range position.
contract V3Router is IRouter, RouterChecks, ERC20 {
    int24 private constant WIDEST_TICK = 887220;
    uint160 private constant LOWEST_PRICE = 4295128740;
    uint160 private constant HIGHEST_PRICE = 1461446703485210103287273052203988822378723970341;

    IV3Pool public immutable pool;
    ERC20 private immutable token0;
    ERC20 private immutable token1;

    error NotPool();

    constructor(IV3Pool pool_) {
        (pool, token0, token1) = (pool_, pool_.token0(), pool_.token1());
    }

    function swapExactTokensForTokens(uint256 amountIn, uint256 minOut, address[] calldata path, address to, uint256 deadline)
        external by(deadline) returns (uint256[] memory)
    {
        bool sells0 = _startsWith0(path);
        (int256 delta0, int256 delta1) =
            pool.swap(to, sells0, int256(amountIn), sells0 ? LOWEST_PRICE : HIGHEST_PRICE, abi.encode(msg.sender));
        uint256 amountOut = uint256(-(sells0 ? delta1 : delta0));
        if (amountOut < minOut) revert Slippage();
        return _amounts(amountIn, amountOut);
    }

    /// At the spot price, after the fee.
    function getAmountsOut(uint256 amountIn, address[] calldata path) external view returns (uint256[] memory) {
        uint256 root = pool.slot0();
        uint256 spot = _startsWith0(path) ? ((amountIn * root) >> 96) * root >> 96 : (((amountIn << 96) / root) << 96) / root;
        return _amounts(amountIn, spot * 997 / 1000);
    }

    function addLiquidity(address a, address, uint256 maxA, uint256 maxB, uint256 minA, uint256 minB, address to, uint256 deadline)
        external by(deadline) returns (uint256 amountA, uint256 amountB, uint256 shares)
    {
        bool swapped = a != address(token0);
        if (swapped) (maxA, maxB) = (maxB, maxA);
        uint256 root = pool.slot0();
        (uint256 by0, uint256 by1) = (maxA * root >> 96, (maxB << 96) / root);
        shares = uint128(by0 < by1 ? by0 : by1);
        _mint(to, shares);
        (amountA, amountB) = pool.mint(address(this), -WIDEST_TICK, WIDEST_TICK, uint128(shares), abi.encode(msg.sender));
        if (swapped) (amountA, amountB) = (amountB, amountA);
        if (amountA < minA || amountB < minB) revert Slippage();
    }

    function removeLiquidity(address a, address, uint256 shares, uint256 minA, uint256 minB, address to, uint256 deadline)
        external by(deadline) returns (uint256 amountA, uint256 amountB)
    {
        _burn(msg.sender, shares);
        (amountA, amountB) = pool.burn(-WIDEST_TICK, WIDEST_TICK, uint128(shares));
        pool.collect(to, -WIDEST_TICK, WIDEST_TICK, uint128(amountA), uint128(amountB));
        if (a != address(token0)) (amountA, amountB) = (amountB, amountA);
        if (amountA < minA || amountB < minB) revert Slippage();
    }

    /// Adds a narrow position that nobody can take out again.
    function donate(int24 lower, int24 upper, uint128 liquidity) external {
        pool.mint(address(this), lower, upper, liquidity, abi.encode(msg.sender));
    }

    function uniswapV3SwapCallback(int256 owed0, int256 owed1, bytes calldata payer) external {
        _pay(payer, owed0 > 0 ? uint256(owed0) : 0, owed1 > 0 ? uint256(owed1) : 0);
    }

    function uniswapV3MintCallback(uint256 owed0, uint256 owed1, bytes calldata payer) external {
        _pay(payer, owed0, owed1);
    }

    function _pay(bytes calldata payer, uint256 owed0, uint256 owed1) private {
        if (msg.sender != address(pool)) revert NotPool();
        address from = abi.decode(payer, (address));
        if (owed0 != 0) token0.transferFrom(from, msg.sender, owed0);
        if (owed1 != 0) token1.transferFrom(from, msg.sender, owed1);
    }

    function _startsWith0(address[] calldata path) private view returns (bool) {
        if (path.length != 2) revert BadPath();
        return path[0] == address(token0);
    }
}
