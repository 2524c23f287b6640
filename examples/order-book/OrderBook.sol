// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Chains} from "@flotilla/sdk/contracts/Chains.sol";

enum Asset { Coins, Shares }

/// Holds the coins and the shares, on a chain of its own. Only the book can move them. Traders are named by their
/// address on the book's chain, where the same address as here may have another owner.
contract Clearing {
    uint256 private immutable bookChain;
    address private immutable book;
    mapping(Asset => mapping(address trader => uint256)) public balanceOf;

    constructor(uint256 bookChain_, address book_, address holder, uint256 shares) {
        (bookChain, book) = (bookChain_, book_);
        balanceOf[Asset.Shares][holder] = shares;
    }

    function deposit(address trader) external payable {
        balanceOf[Asset.Coins][trader] += msg.value;
    }

    function move(Asset asset, address from, address to, uint256 amount) external {
        _debit(asset, from, amount);
        balanceOf[asset][to] += amount;
    }

    function payOut(address trader, address to, uint256 amount) external {
        _debit(Asset.Coins, trader, amount);
        Chains.callOn(block.chainid, to, amount, "");
    }

    function _debit(Asset asset, address trader, uint256 amount) private {
        Chains.requireSender(bookChain, book);
        require(balanceOf[asset][trader] >= amount, "not enough funds");
        balanceOf[asset][trader] -= amount;
    }
}

/// Matches by price, then time. A match and its settlement are one transaction, so a trade that cannot settle never
/// happened. It walks its lists, which suits only a small book.
contract Book {
    struct Order { address maker; uint256 price; uint256 size; uint256 next; }

    /// The clearing's proxy. A plain call to it continues on the clearing's chain.
    Clearing private immutable clearing;
    uint256 private lastId;
    /// Each side is a list, best first. Entry 0 is its head.
    mapping(bool buys => mapping(uint256 id => Order)) private orders;
    mapping(address maker => uint256) private newestQuote;

    event Filled(address indexed maker, address indexed taker, bool makerBuys, uint256 price, uint256 size);

    constructor(uint256 clearingChain, address clearing_) {
        clearing = Clearing(Chains.SYSTEM.open(clearingChain, clearing_));
    }

    /// Trades at `limit` or better. What is left rests in the book, and its funds are held in the book's name.
    function place(bool buys, uint256 limit, uint256 size) external {
        size = _match(buys, limit, size);
        if (size == 0) return;
        _pay(buys, msg.sender, address(this), limit, size);
        mapping(uint256 => Order) storage side = orders[buys];
        Order storage before = side[0];
        while (before.next != 0 && _atLeastAsGood(buys, side[before.next].price, limit)) before = side[before.next];
        side[++lastId] = Order(msg.sender, limit, size, before.next);
        before.next = lastId;
    }

    /// Sends with different nonce keys can run in any order. As a quote's first leg, this stops it replacing a newer one.
    function requireNewest(uint256 serial) external {
        require(serial > newestQuote[msg.sender], "a newer quote has run");
        newestQuote[msg.sender] = serial;
    }

    function cancelAll(bool buys) external {
        for (Order storage before = orders[buys][0]; before.next != 0;) {
            Order storage order = orders[buys][before.next];
            if (order.maker != msg.sender) {
                before = order;
            } else {
                _pay(buys, address(this), msg.sender, order.price, order.size);
                _removeAfter(buys, before);
            }
        }
    }

    /// Pays out the caller's coins on the clearing's chain.
    function withdraw(address to, uint256 amount) external {
        clearing.payOut(msg.sender, to, amount);
    }

    /// Zero if that side is empty.
    function bestPrice(bool buys) external view returns (uint256) {
        return orders[buys][orders[buys][0].next].price;
    }

    function _match(bool buys, uint256 limit, uint256 size) private returns (uint256 left) {
        Order storage head = orders[!buys][0];
        for (left = size; left > 0 && head.next != 0;) {
            Order storage best = orders[!buys][head.next];
            if (!_atLeastAsGood(buys, limit, best.price)) break;
            uint256 traded = left < best.size ? left : best.size;
            _pay(buys, msg.sender, best.maker, best.price, traded);
            _pay(!buys, address(this), msg.sender, best.price, traded);
            emit Filled(best.maker, msg.sender, !buys, best.price, traded);
            left -= traded;
            best.size -= traded;
            if (best.size == 0) _removeAfter(!buys, head);
        }
    }

    /// A buyer pays in coins, and a seller in shares.
    function _pay(bool buys, address from, address to, uint256 price, uint256 size) private {
        clearing.move(buys ? Asset.Coins : Asset.Shares, from, to, buys ? price * size : size);
    }

    function _removeAfter(bool buys, Order storage before) private {
        uint256 id = before.next;
        before.next = orders[buys][id].next;
        delete orders[buys][id];
    }

    function _atLeastAsGood(bool buys, uint256 price, uint256 other) private pure returns (bool) {
        return buys ? price >= other : price <= other;
    }
}
