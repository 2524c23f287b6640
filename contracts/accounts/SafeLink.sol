// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {IChains} from "../IChains.sol";
import {AccountLink} from "./AccountLink.sol";

interface ISafe {
    function getOwners() external view returns (address[] memory);
    function getThreshold() external view returns (uint256);
    function execTransactionFromModuleReturnData(address to, uint256 value, bytes calldata data, uint8 operation)
        external returns (bool success, bytes memory output);
}

/// The link as a Safe module. Enable it with `enableModule`, and never as the fallback handler: a Safe passes
/// anyone's calldata to its handler, as its own call.
contract SafeLink is AccountLink {
    uint8 private constant CALL = 0;

    function _execute(address account, IChains.Leg calldata leg) internal override returns (bool, bytes memory) {
        try ISafe(account).execTransactionFromModuleReturnData(leg.to, leg.value, leg.data, CALL)
        returns (bool success, bytes memory output) {
            return (success, output);
        } catch (bytes memory reason) {
            return (false, reason);
        }
    }

    /// Sorted, because a Safe lists its owners in an order that depends on how they were added.
    function _owners(address account) internal view override returns (bytes memory) {
        address[] memory owners = ISafe(account).getOwners();
        for (uint256 i = 1; i < owners.length; i++) {
            for (uint256 j = i; j > 0 && owners[j] < owners[j - 1]; j--) {
                (owners[j], owners[j - 1]) = (owners[j - 1], owners[j]);
            }
        }
        return abi.encode(owners, ISafe(account).getThreshold());
    }
}
