// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {IRouter} from "./IRouter.sol";
import {CHAINS, Rejected, requirePeer} from "./Peer.sol";
import {Token} from "./Token.sol";
import {Trader} from "./Trader.sol";

/// Swaps on this chain, keeps the output in escrow, and has it credited to the caller on another chain.
contract SwapDesk is Trader {
    address public immutable settlement;

    constructor(address settlement_) {
        settlement = settlement_;
    }

    function swapAndSettle(
        IRouter router, address tokenIn, address tokenOut, uint256 amountIn, uint256 minOut, uint256 settleOn, bool reject
    ) external returns (uint256 amountOut) {
        Token(tokenIn).collect(msg.sender, amountIn);
        amountOut = _swap(router, tokenIn, tokenOut, amountIn, minOut);
        CHAINS.callOn(settleOn, settlement, abi.encodeCall(Settlement.settle, (block.chainid, msg.sender, tokenOut, amountOut, reject)));
    }
}

/// Records what the swap desks of other chains hold for each trader.
contract Settlement {
    address public immutable desk;
    mapping(address trader => mapping(address token => uint256)) public settled;

    event Settled(address indexed trader, address token, uint256 amount);

    constructor(address desk_) {
        desk = desk_;
    }

    function settle(uint256 fromChain, address trader, address token, uint256 amount, bool reject) external {
        requirePeer(fromChain, desk);
        settled[trader][token] += amount;
        emit Settled(trader, token, amount);
        if (reject) revert Rejected();
    }
}
