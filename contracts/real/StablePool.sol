// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";

/// Two tokens on the stableswap curve, A·4·(x + y) + D = A·4·D + D³ / 4xy. Each swap solves it twice by Newton's method,
/// so the number of rounds depends on the reserves.
contract StablePool {
    uint256 private constant LEVERAGE = 400;
    uint256 private constant FEE_BPS = 4;

    IERC20[2] public tokens;
    uint256[2] public reserves;

    event Swapped(address indexed trader, uint256 sold, uint256 amountIn, uint256 amountOut);

    error Slippage();

    constructor(IERC20 a, IERC20 b) {
        tokens = [a, b];
    }

    function donate(uint256 side, uint256 amount) public {
        require(tokens[side].transferFrom(msg.sender, address(this), amount));
        reserves[side] += amount;
    }

    function swap(uint256 sold, uint256 amountIn, uint256 minOut) external returns (uint256 amountOut) {
        uint256 bought = 1 - sold;
        uint256 depth = _depth(reserves[0], reserves[1]);
        donate(sold, amountIn);
        amountOut = (reserves[bought] - _other(reserves[sold], depth) - 1) * (10_000 - FEE_BPS) / 10_000;
        if (amountOut < minOut) revert Slippage();
        reserves[bought] -= amountOut;
        require(tokens[bought].transfer(msg.sender, amountOut));
        emit Swapped(msg.sender, sold, amountIn, amountOut);
    }

    function _depth(uint256 x, uint256 y) private pure returns (uint256 d) {
        d = x + y;
        for (uint256 last; !_isNear(d, last);) {
            uint256 cube = d * d / (2 * x) * d / (2 * y);
            (last, d) = (d, (LEVERAGE * (x + y) + 2 * cube) * d / ((LEVERAGE - 1) * d + 3 * cube));
        }
    }

    function _other(uint256 x, uint256 d) private pure returns (uint256 y) {
        (uint256 b, uint256 c) = (x + d / LEVERAGE, d * d / (2 * x) * d / (2 * LEVERAGE));
        y = d;
        for (uint256 last; !_isNear(y, last);) {
            (last, y) = (y, (y * y + c) / (2 * y + b - d));
        }
    }

    function _isNear(uint256 a, uint256 b) private pure returns (bool) {
        return a > b ? a - b <= 1 : b - a <= 1;
    }
}
