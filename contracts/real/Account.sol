// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {BaseAccount, IEntryPoint, PackedUserOperation} from "@account-abstraction/contracts/core/BaseAccount.sol";
import {SIG_VALIDATION_FAILED, SIG_VALIDATION_SUCCESS} from "@account-abstraction/contracts/core/Helpers.sol";
import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";

/// An ERC-4337 account for users to delegate to. The package's own has Ethereum's entry point built in.
contract Account is BaseAccount {
    IEntryPoint private immutable entry;

    constructor(IEntryPoint entry_) {
        entry = entry_;
    }

    function entryPoint() public view override returns (IEntryPoint) {
        return entry;
    }

    function _validateSignature(PackedUserOperation calldata operation, bytes32 hash) internal view override returns (uint256) {
        return ECDSA.recover(hash, operation.signature) == address(this) ? SIG_VALIDATION_SUCCESS : SIG_VALIDATION_FAILED;
    }

    receive() external payable {}
}
