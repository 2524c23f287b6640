// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

/// A token with one quirk, which anyone can mint.
contract Token {
    enum Quirk { None, TakesFee, ReturnsNothing, CallsBack, AddsFee, ReturnsFalse }

    Quirk private immutable quirk;
    mapping(address => uint256) public balanceOf;
    mapping(address => mapping(address => uint256)) public allowance;
    /// What it calls its caller with during a transfer, and how that last ended.
    bytes private callback;
    bytes public answer;

    constructor(Quirk quirk_) {
        quirk = quirk_;
    }

    function mint(address to, uint256 amount) external {
        balanceOf[to] += amount;
    }

    /// As a rebase does.
    function burn(address from, uint256 amount) external {
        balanceOf[from] -= amount;
    }

    function callBackWith(bytes calldata data) external {
        callback = data;
    }

    function approve(address spender, uint256 amount) external returns (bool) {
        allowance[msg.sender][spender] = amount;
        return true;
    }

    function transfer(address to, uint256 amount) external returns (bool) {
        return _move(msg.sender, to, amount);
    }

    function transferFrom(address from, address to, uint256 amount) external returns (bool) {
        allowance[from][msg.sender] -= amount;
        return _move(from, to, amount);
    }

    function _move(address from, address to, uint256 amount) private returns (bool) {
        if (quirk == Quirk.ReturnsFalse) return false;
        if (quirk == Quirk.CallsBack && callback.length > 0) {
            bytes memory data = callback;
            delete callback;
            (, answer) = msg.sender.call(data);
        }
        balanceOf[from] -= quirk == Quirk.AddsFee ? amount + 1 : amount;
        balanceOf[to] += quirk == Quirk.TakesFee ? amount - amount / 100 : amount;
        if (quirk == Quirk.ReturnsNothing) assembly { return(0, 0) }
        return true;
    }
}

/// Uses up the gas of every payment, until it is opened.
contract Refuser {
    bool private isOpen;

    function setOpen(bool isOpen_) external {
        isOpen = isOpen_;
    }

    receive() external payable {
        if (!isOpen) assembly { invalid() }
    }
}

/// Takes coin, except while it lends.
contract Lender {
    bool private isLending;

    function lend() external {
        isLending = true;
        Borrower(payable(msg.sender)).onLoan();
        isLending = false;
    }

    receive() external payable {
        require(!isLending);
    }
}

/// Makes a call during a loan, and ignores its failure.
contract Borrower {
    address private target;
    bytes private data;
    bool public hasSucceeded;

    function borrow(Lender lender, address target_, bytes calldata data_) external {
        (target, data) = (target_, data_);
        lender.lend();
    }

    function onLoan() external {
        (hasSucceeded,) = target.call(data);
    }

    receive() external payable {}
}
