// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {ERC20} from "./ERC20.sol";
import {IRouter} from "./IRouter.sol";

/// A contract that swaps its own tokens, through the routers that its owner has admitted.
abstract contract Trader {
    address public immutable owner = msg.sender;
    mapping(IRouter => bool) public admitted;

    error NotOwner();
    error UnknownRouter();

    function admit(IRouter router, ERC20 a, ERC20 b) external {
        if (msg.sender != owner) revert NotOwner();
        admitted[router] = true;
        a.approve(address(router), type(uint256).max);
        b.approve(address(router), type(uint256).max);
    }

    function _swap(IRouter router, address tokenIn, address tokenOut, uint256 amountIn, uint256 minOut)
        internal returns (uint256 amountOut)
    {
        if (!admitted[router]) revert UnknownRouter();
        return router.swapExactTokensForTokens(amountIn, minOut, _path(tokenIn, tokenOut), address(this), type(uint256).max)[1];
    }

    function _path(address tokenIn, address tokenOut) internal pure returns (address[] memory path) {
        path = new address[](2);
        (path[0], path[1]) = (tokenIn, tokenOut);
    }
}
