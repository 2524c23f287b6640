// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";

/// OpenZeppelin's ERC-20, with a faucet for genesis.
contract Coin is ERC20("Coin", "COIN") {
    function draw(address spender) external {
        _mint(msg.sender, 1e30);
        _approve(msg.sender, spender, type(uint256).max);
    }
}
