// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

/// The book of `workloads/makers.toml`: makers' tagged orders, and the depth at each price. It moves no tokens.
contract Quotes {
    struct Order { bool buy; uint8 price; uint64 size; }

    mapping(address maker => mapping(uint256 tag => Order)) public orders;
    mapping(bool buy => mapping(uint8 price => uint256)) public depth;

    event Placed(address indexed maker, uint256 tag, bool buy, uint8 price, uint64 size);
    event Cancelled(address indexed maker, uint256 tag, uint64 size);

    /// Replaces any order that has this tag.
    function place(uint256 tag, bool buy, uint8 price, uint64 size) external {
        cancel(tag);
        orders[msg.sender][tag] = Order(buy, price, size);
        depth[buy][price] += size;
        emit Placed(msg.sender, tag, buy, price, size);
    }

    function cancel(uint256 tag) public {
        Order memory order = orders[msg.sender][tag];
        if (order.size == 0) return;
        depth[order.buy][order.price] -= order.size;
        delete orders[msg.sender][tag];
        emit Cancelled(msg.sender, tag, order.size);
    }
}
