// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Chains} from "../../../contracts/Chains.sol";
import {TestChains} from "../../../contracts/testing/TestChains.sol";

contract Selector {
    uint256 public selected = Chains.id(1);

    function select() external {
        selected = Chains.id(2);
        TestChains.select(selected);
    }
}

/// It is expected to fail.
contract KnownTest {
    Selector private handler;

    function setUp() external {
        TestChains.install();
        handler = new Selector();
    }

    function targetContracts() external view returns (address[] memory targets) {
        targets = new address[](1);
        targets[0] = address(handler);
    }

    function invariantTheSelectedChainStays() external view {
        require(block.chainid == handler.selected(), "N290: the chain id went back");
    }
}
