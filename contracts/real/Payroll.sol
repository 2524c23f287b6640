// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

/// Pays a batch of accounts that have never held coin. Their addresses follow from the batch's number.
contract Payroll {
    error Unpaid(address payee);

    function pay(uint256 batch, uint256 payees) external payable {
        for (uint256 i = 0; i < payees; i++) {
            address payee = address(uint160(uint256(keccak256(abi.encode(msg.sender, batch, i)))));
            (bool paid,) = payee.call{value: msg.value / payees}("");
            if (!paid) revert Unpaid(payee);
        }
    }
}
