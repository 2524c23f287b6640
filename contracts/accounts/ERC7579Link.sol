// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {IChains} from "../IChains.sol";
import {AccountLink} from "./AccountLink.sol";

interface IERC7579Account {
    function executeFromExecutor(bytes32 mode, bytes calldata execution) external payable returns (bytes[] memory);
}

/// The link as an ERC-7579 executor, also for EIP-7702 accounts that delegate to an ERC-7579 implementation.
contract ERC7579Link is AccountLink {
    uint256 private constant EXECUTOR = 2;
    /// One ordinary call, whose failure reverts.
    bytes32 private constant SINGLE_CALL = 0;

    /// `data` is empty, or the ABI-encoded argument of `allow`.
    function onInstall(bytes calldata data) external {
        allow(data.length == 0 ? new uint256[](0) : abi.decode(data, (uint256[])));
    }

    function onUninstall(bytes calldata) external {
        allow(new uint256[](0));
    }

    function isModuleType(uint256 moduleTypeId) external pure returns (bool) {
        return moduleTypeId == EXECUTOR;
    }

    function _execute(address account, IChains.Leg calldata leg) internal override returns (bool, bytes memory) {
        try IERC7579Account(account).executeFromExecutor(SINGLE_CALL, abi.encodePacked(leg.to, leg.value, leg.data))
        returns (bytes[] memory outputs) {
            return (true, outputs[0]);
        } catch (bytes memory reason) {
            return (false, reason);
        }
    }

    /// ERC-7579 has no way to ask who owns an account.
    function _owners(address) internal pure override returns (bytes memory) {
        return "";
    }
}
