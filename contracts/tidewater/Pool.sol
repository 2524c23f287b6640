// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {ERC20} from "./ERC20.sol";

/// A constant-product pool with a 0.3% fee. Pay it first, then call it; its own token is the liquidity share.
contract Pool is ERC20 {
    ERC20 public immutable token0;
    ERC20 public immutable token1;
    uint112 private reserve0;
    uint112 private reserve1;

    event Sync(uint112 reserve0, uint112 reserve1);

    error Overflow();

    constructor() {
        (token0, token1) = PoolFactory(msg.sender).creating();
    }

    /// The reserve of `token`, and then of the other one.
    function reserves(address token) public view returns (uint256, uint256) {
        return token == address(token0) ? (reserve0, reserve1) : (reserve1, reserve0);
    }

    function quote(address tokenIn, uint256 amountIn) public view returns (uint256) {
        (uint256 reserveIn, uint256 reserveOut) = reserves(tokenIn);
        return reserveOut * amountIn * 997 / (reserveIn * 1000 + amountIn * 997);
    }

    /// Trades whatever was paid in `tokenIn` since the last call.
    function swap(address tokenIn, address to) external returns (uint256 amountOut) {
        (uint256 reserveIn,) = reserves(tokenIn);
        (ERC20 paid, ERC20 bought) = tokenIn == address(token0) ? (token0, token1) : (token1, token0);
        amountOut = quote(tokenIn, paid.balanceOf(address(this)) - reserveIn);
        bought.transfer(to, amountOut);
        _sync();
    }

    /// Gives shares for whatever was paid in both tokens since the last call.
    function mint(address to) external returns (uint256 shares) {
        shares = token0.balanceOf(address(this)) - reserve0;
        if (totalSupply != 0) {
            uint256 by1 = (token1.balanceOf(address(this)) - reserve1) * totalSupply / reserve1;
            shares = shares * totalSupply / reserve0;
            if (by1 < shares) shares = by1;
        }
        _mint(to, shares);
        _sync();
    }

    /// Pays out the shares that were sent to the pool, and returns the amount of `token` first.
    function burn(address token, address to) external returns (uint256, uint256) {
        uint256 shares = balanceOf[address(this)];
        (uint256 out0, uint256 out1) = (shares * reserve0 / totalSupply, shares * reserve1 / totalSupply);
        _burn(address(this), shares);
        token0.transfer(to, out0);
        token1.transfer(to, out1);
        _sync();
        return token == address(token0) ? (out0, out1) : (out1, out0);
    }

    function _sync() private {
        (uint256 held0, uint256 held1) = (token0.balanceOf(address(this)), token1.balanceOf(address(this)));
        if ((held0 | held1) > type(uint112).max) revert Overflow();
        (reserve0, reserve1) = (uint112(held0), uint112(held1));
        emit Sync(reserve0, reserve1);
    }
}

contract PoolFactory {
    struct Tokens { ERC20 token0; ERC20 token1; }

    /// Tells a new pool its tokens, so that every pool has the same init code.
    Tokens public creating;
    mapping(address => mapping(address => Pool)) public getPair;

    function createPair(address a, address b) external returns (Pool pool) {
        if (a > b) (a, b) = (b, a);
        creating = Tokens(ERC20(a), ERC20(b));
        pool = new Pool{salt: keccak256(abi.encodePacked(a, b))}();
        delete creating;
        getPair[a][b] = getPair[b][a] = pool;
    }
}
