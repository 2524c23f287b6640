// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Rejected} from "./Peer.sol";

/// Collects fees in the native coin.
contract Fees {
    event Paid(address indexed payer, uint256 amount);

    function pay(bool reject) external payable {
        emit Paid(msg.sender, msg.value);
        if (reject) revert Rejected();
    }
}
