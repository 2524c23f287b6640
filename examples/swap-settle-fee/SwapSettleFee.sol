// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Chains} from "@flotilla/sdk/contracts/Chains.sol";

interface IERC20 {
    function approve(address spender, uint256 amount) external returns (bool);
    function transferFrom(address from, address to, uint256 amount) external returns (bool);
}

interface IUniswapV2Router {
    function swapExactTokensForTokens(uint256 amountIn, uint256 minOut, address[] calldata path, address to, uint256 deadline)
        external returns (uint256[] memory amounts);
}

/// Sells the caller's tokens on this chain, keeps the proceeds, and credits them to the caller on another.
contract Desk {
    IUniswapV2Router private immutable router;
    uint256 private immutable settlementChain;
    address private immutable settlement;
    address[] private path;

    constructor(IUniswapV2Router router_, address[] memory path_, uint256 settlementChain_, address settlement_) {
        (router, path, settlementChain, settlement) = (router_, path_, settlementChain_, settlement_);
        require(IERC20(path_[0]).approve(address(router_), type(uint256).max));
    }

    function sell(uint256 amount, uint256 minOut) external {
        require(IERC20(path[0]).transferFrom(msg.sender, address(this), amount));
        uint256[] memory amounts = router.swapExactTokensForTokens(amount, minOut, path, address(this), block.timestamp);
        uint256 proceeds = amounts[amounts.length - 1];
        Chains.callOn(settlementChain, settlement, 0, abi.encodeCall(Settlement.credit, (msg.sender, proceeds)));
    }
}

/// A ledger that only one desk, on one chain, can credit.
contract Settlement {
    uint256 private immutable deskChain;
    address private immutable desk;
    mapping(address => uint256) public settled;

    event Settled(address indexed trader, uint256 amount);

    constructor(uint256 deskChain_, address desk_) {
        (deskChain, desk) = (deskChain_, desk_);
    }

    function credit(address trader, uint256 amount) external {
        Chains.requireSender(deskChain, desk);
        settled[trader] += amount;
        emit Settled(trader, amount);
    }
}

contract FeeBox {
    uint256 public constant FEE = 0.001 ether;
    address payable private immutable owner = payable(msg.sender);
    mapping(address => uint256) public paid;

    error FeeTooLow();

    function pay() external payable {
        if (msg.value < FEE) revert FeeTooLow();
        paid[msg.sender] += msg.value;
    }

    function collect() external {
        (bool success,) = owner.call{value: address(this).balance}("");
        require(success);
    }
}
