// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {Chains} from "@flotilla/sdk/contracts/Chains.sol";

interface IBorrower {
    function onLoan(uint256 fee) external payable;
}

/// An ordinary flash lender that knows nothing of chains. A remote borrower's `msg.sender` is its proxy, so the
/// callback and the coins go to the borrower's own chain.
contract Lender {
    error NotRepaid();

    constructor() payable {}

    function lend(uint256 amount) external {
        uint256 fee = amount / 1000;
        uint256 due = address(this).balance + fee;
        IBorrower(msg.sender).onLoan{value: amount}(fee);
        if (address(this).balance < due) revert NotRepaid();
    }

    receive() external payable {}
}

/// Stands for any trade that needs capital for a moment: it pays back a stake with 1% on top, while it can.
contract Opportunity {
    constructor() payable {}

    function take() external payable {
        (bool success,) = msg.sender.call{value: msg.value + msg.value / 100}("");
        require(success);
    }
}

/// Borrows on one chain and trades on another, owning nothing on either.
contract Borrower is IBorrower {
    struct Remote { uint256 chainId; address account; }

    address private immutable owner = msg.sender;
    Remote private lender;
    Remote private opportunity;
    /// Transient storage lasts for the whole transaction, so the callback still sees it.
    bool private transient repays;

    constructor(Remote memory lender_, Remote memory opportunity_) {
        (lender, opportunity) = (lender_, opportunity_);
    }

    function trade(uint256 amount, bool repay) external {
        Chains.requireSender(block.chainid, owner);
        repays = repay;
        Chains.callOn(lender.chainId, lender.account, 0, abi.encodeCall(Lender.lend, (amount)));
        Chains.callOn(block.chainid, owner, address(this).balance, "");
    }

    function onLoan(uint256 fee) external payable {
        Chains.requireSender(lender.chainId, lender.account);
        Chains.callOn(opportunity.chainId, opportunity.account, msg.value, abi.encodeCall(Opportunity.take, ()));
        if (repays) Chains.callOn(lender.chainId, lender.account, msg.value + fee, "");
    }

    receive() external payable {}
}
