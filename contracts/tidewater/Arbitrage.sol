// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {IRouter} from "./IRouter.sol";
import {CHAINS, Rejected, requirePeer} from "./Peer.sol";
import {Trader} from "./Trader.sol";

/// Reads a price on each of several chains, then sells where it is above the mean and buys elsewhere.
contract Arbitrage is Trader {
    struct Market { IRouter router; address base; address quote; }

    /// Trades in `here` on this chain, and in `there` on each of `chainIds`.
    function rebalance(Market calldata here, Market calldata there, uint256[] calldata chainIds, uint256 amount, bool reject)
        external
    {
        uint256[] memory prices = new uint256[](chainIds.length);
        uint256 local = price(here);
        uint256 sum = local;
        for (uint256 i; i < chainIds.length; i++) {
            prices[i] = abi.decode(CHAINS.readOn(chainIds[i], address(this), abi.encodeCall(this.price, (there))), (uint256));
            sum += prices[i];
        }
        uint256 mean = sum / (chainIds.length + 1);
        _trade(here, local > mean, amount);
        for (uint256 i; i < chainIds.length; i++) {
            bool rejectThis = reject && i == chainIds.length - 1;
            CHAINS.callOn(
                chainIds[i], address(this), abi.encodeCall(this.trade, (block.chainid, there, prices[i] > mean, amount, rejectThis))
            );
        }
    }

    function price(Market calldata market) public view returns (uint256) {
        return market.router.getAmountsOut(1e18, _path(market.base, market.quote))[1];
    }

    function trade(uint256 fromChain, Market calldata market, bool sell, uint256 amount, bool reject) external {
        requirePeer(fromChain, address(this));
        _trade(market, sell, amount);
        if (reject) revert Rejected();
    }

    function _trade(Market calldata market, bool sell, uint256 amount) private {
        (address tokenIn, address tokenOut) = sell ? (market.base, market.quote) : (market.quote, market.base);
        _swap(market.router, tokenIn, tokenOut, amount, 0);
    }
}
