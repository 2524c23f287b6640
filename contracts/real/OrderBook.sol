// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

/// A limit order book with price-time priority. Each price has a queue of orders, and a bitmap finds the best price.
/// Traders deposit first, and name their orders with tags of their own.
contract OrderBook {
    struct Order { address owner; bool buy; uint8 price; uint64 size; uint64 previous; uint64 next; }
    struct Queue { uint64 first; uint64 last; }
    struct Funds { uint128 base; uint128 quote; }

    IERC20 public immutable base;
    IERC20 public immutable quote;

    uint64 public lastId;
    mapping(uint64 id => Order) public orders;
    mapping(address owner => mapping(uint256 tag => uint64 id)) public tagged;
    /// What is not held by an open order.
    mapping(address owner => Funds) public funds;
    mapping(bool buy => mapping(uint8 price => Queue)) public queues;
    /// Bit `price` is set while that queue has an order.
    mapping(bool buy => uint256) public prices;

    event Placed(uint64 indexed id, address indexed owner, bool buy, uint8 price, uint64 size);
    event Filled(uint64 indexed id, address indexed taker, uint8 price, uint64 size);
    event Cancelled(uint64 indexed id, uint64 size);

    error NoSuchOrder();

    constructor(IERC20 base_, IERC20 quote_) {
        (base, quote) = (base_, quote_);
    }

    function deposit(uint128 baseAmount, uint128 quoteAmount) external {
        require(base.transferFrom(msg.sender, address(this), baseAmount));
        require(quote.transferFrom(msg.sender, address(this), quoteAmount));
        funds[msg.sender].base += baseAmount;
        funds[msg.sender].quote += quoteAmount;
    }

    /// Cancels any open order with this tag, trades as far as `price` allows, and leaves the rest in the book.
    function place(uint256 tag, bool buy, uint8 price, uint64 size) external {
        _cancel(tag);
        size = take(buy, price, size);
        if (size == 0) return;
        if (buy) funds[msg.sender].quote -= uint128(size) * price;
        else funds[msg.sender].base -= size;

        uint64 id = ++lastId;
        Queue storage queue = queues[buy][price];
        orders[id] = Order(msg.sender, buy, price, size, queue.last, 0);
        if (queue.last == 0) {
            queue.first = id;
            prices[buy] |= 1 << price;
        } else {
            orders[queue.last].next = id;
        }
        queue.last = id;
        tagged[msg.sender][tag] = id;
        emit Placed(id, msg.sender, buy, price, size);
    }

    /// Immediate or cancel. Returns the size that found no match.
    function take(bool buy, uint8 limit, uint64 size) public returns (uint64) {
        while (size > 0) {
            uint256 open = prices[!buy];
            if (open == 0) break;
            uint8 price = uint8(Math.log2(buy ? open & (~open + 1) : open));
            if (buy ? price > limit : price < limit) break;

            uint64 id = queues[!buy][price].first;
            Order storage order = orders[id];
            uint64 traded = size < order.size ? size : order.size;
            uint128 cost = uint128(traded) * price;
            if (buy) funds[msg.sender].quote -= cost;
            else funds[msg.sender].base -= traded;
            funds[buy ? msg.sender : order.owner].base += traded;
            funds[buy ? order.owner : msg.sender].quote += cost;
            emit Filled(id, msg.sender, price, traded);

            size -= traded;
            order.size -= traded;
            if (order.size == 0) _remove(id);
        }
        return size;
    }

    function cancel(uint256 tag) external {
        if (!_cancel(tag)) revert NoSuchOrder();
    }

    function _cancel(uint256 tag) private returns (bool) {
        uint64 id = tagged[msg.sender][tag];
        Order storage order = orders[id];
        if (order.size == 0) return false;
        if (order.buy) funds[msg.sender].quote += uint128(order.size) * order.price;
        else funds[msg.sender].base += order.size;
        emit Cancelled(id, order.size);
        _remove(id);
        return true;
    }

    function _remove(uint64 id) private {
        Order memory order = orders[id];
        Queue storage queue = queues[order.buy][order.price];
        if (order.previous == 0) queue.first = order.next;
        else orders[order.previous].next = order.next;
        if (order.next == 0) queue.last = order.previous;
        else orders[order.next].previous = order.previous;
        if (queue.first == 0) prices[order.buy] &= ~(1 << order.price);
        delete orders[id];
    }
}
