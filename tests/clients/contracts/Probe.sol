// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.20;

contract Forwarder {
    constructor(address payable heir) payable {
        selfdestruct(heir);
    }
}

contract Stillborn {
    constructor() {
        revert("never");
    }
}

/// Does what a call tracer must show, and reads what a block override must change.
contract Probe {
    event Step(uint256 number);

    function wander(address payable heir) external payable {
        emit Step(1);
        try this.step(2, true) {} catch {}
        this.step(3, false);
        emit Step(4);
        try new Stillborn() {} catch {}
        new Forwarder{value: msg.value}(heir);
    }

    function step(uint256 number, bool fails) external {
        emit Step(number);
        if (fails) {
            this.step(0, false);
            revert();
        }
    }

    /// Passes a megabyte to an account with no code, `times` over.
    function shout(uint256 times) external {
        for (uint256 i; i < times; i++) {
            assembly {
                pop(call(gas(), 0xdead, 0, 0, 0x100000, 0, 0))
            }
        }
    }

    function context() external view returns (uint256[6] memory) {
        return [block.number, block.timestamp, block.gaslimit, uint160(address(block.coinbase)), block.prevrandao, block.basefee];
    }

    function expires(uint256 time) external view {
        require(block.timestamp < time, "expired");
    }
}
