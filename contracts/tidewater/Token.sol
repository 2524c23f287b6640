// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {ERC20} from "./ERC20.sol";

/// A token that lives on every chain. `totalSupply` is what was issued on this one.
contract Token is ERC20 {
    address public immutable desk;
    address public immutable payments;

    error NotOperator();

    constructor(uint256 supply, address desk_, address payments_) {
        (desk, payments) = (desk_, payments_);
        _mint(msg.sender, supply);
    }

    modifier only(address operator) {
        if (msg.sender != operator) revert NotOperator();
        _;
    }

    /// Moves the input of a holder's order to the swap desk.
    function collect(address from, uint256 amount) external only(desk) {
        _move(from, msg.sender, amount);
    }

    /// Takes tokens off this chain. The same transaction credits them on others.
    function debit(address from, uint256 amount) external only(payments) {
        balanceOf[from] -= amount;
        emit Transfer(from, address(0), amount);
    }

    function credit(address to, uint256 amount) external only(payments) {
        balanceOf[to] += amount;
        emit Transfer(address(0), to, amount);
    }
}
