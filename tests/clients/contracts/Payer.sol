// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

contract Fleeting {
    constructor(address payable heir) payable {
        selfdestruct(heir);
    }
}

/// Pays in ways that leave no log.
contract Payer {
    /// Pays 1 and 2, and seems to pay 4.
    function pay(address payable to) external payable {
        to.transfer(1);
        new Fleeting{value: 2}(to);
        try this.payAndFail(to) {} catch {}
        (bool done,) = to.delegatecall("");
        require(done);
    }

    function payAndFail(address payable to) external {
        to.transfer(4);
        revert();
    }

    /// Passes more data than a whole trace may hold.
    function payNoisily(address payable to) external payable {
        bytes memory noise = new bytes(1 << 16);
        for (uint256 i; i < 520; i++) {
            (bool done,) = to.staticcall(noise);
            require(done);
        }
        to.transfer(msg.value);
    }
}
