// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {IChains} from "../IChains.sol";
import {AccountLink} from "./AccountLink.sol";

interface ISafe {
    function nonce() external view returns (uint256);
    function getOwners() external view returns (address[] memory);
    function getThreshold() external view returns (uint256);
    function isModuleEnabled(address module) external view returns (bool);
    function getModulesPaginated(address start, uint256 pageSize) external view returns (address[] memory modules, address next);
    function getStorageAt(uint256 offset, uint256 length) external view returns (bytes memory);
    function execTransactionFromModuleReturnData(address to, uint256 value, bytes calldata data, uint8 operation)
        external returns (bool success, bytes memory output);
}

/// The link as a Safe module and guard.
///
/// A change of owners that is undone leaves no trace in a Safe. So the link lapses once the Safe has done anything
/// that it did not see, and it sees a transaction by being its guard. As a guard it refuses nothing.
contract SafeLink is AccountLink {
    /// `nonce` is the Safe's, as last seen. `isLive` ends for good when the link sees that it has lapsed.
    struct Watch { bool isLive; uint248 nonce; }

    uint8 private constant CALL = 0;
    bytes4 private constant MULTI_SEND = bytes4(keccak256("multiSend(bytes)"));
    address private constant FIRST_MODULE = address(1);
    uint256 private constant MODULE_GUARD_SLOT = uint256(keccak256("module_manager.module_guard.address"));
    uint256 private constant FALLBACK_HANDLER_SLOT = uint256(keccak256("fallback_manager.handler.address"));

    mapping(address account => Watch) private watches;

    /// The Safe has not enabled this module, or has others and this is not its module guard.
    error ModulesUnwatched();
    /// A Safe passes anyone's calldata to its fallback handler as its own call, so such a Safe can give no orders.
    error IsFallbackHandler();

    function run(IChains.Leg[] calldata legs) public override returns (bytes[] memory) {
        if (_isNamedIn(msg.sender, FALLBACK_HANDLER_SLOT)) revert IsFallbackHandler();
        return super.run(legs);
    }

    function allow(uint256[] memory chainIds) public override {
        if (_isNamedIn(msg.sender, FALLBACK_HANDLER_SLOT)) revert IsFallbackHandler();
        super.allow(chainIds);
        if (chainIds.length == 0) {
            delete watches[msg.sender];
        } else {
            if (!_seesModules(msg.sender)) revert ModulesUnwatched();
            watches[msg.sender] = Watch(true, uint248(ISafe(msg.sender).nonce()));
        }
    }

    /// A Safe has raised its nonce before it calls this.
    function checkTransaction(address, uint256, bytes memory data, uint8 operation, uint256, uint256, uint256, address, address, bytes memory, address)
        external
    {
        if (watches[msg.sender].isLive) watches[msg.sender].nonce++;
        _lookAhead(data, operation);
    }

    function checkAfterExecution(bytes32, bool) external {
        _look(msg.sender);
    }

    function checkModuleTransaction(address, uint256, bytes calldata data, uint8 operation, address) external returns (bytes32) {
        _lookAhead(data, operation);
        return 0;
    }

    function checkAfterModuleExecution(bytes32, bool) external {
        _look(msg.sender);
    }

    function supportsInterface(bytes4 id) external pure returns (bool) {
        return id == (this.checkTransaction.selector ^ this.checkAfterExecution.selector)
            || id == (this.checkModuleTransaction.selector ^ this.checkAfterModuleExecution.selector)
            || id == this.supportsInterface.selector;
    }

    function _execute(address account, IChains.Leg calldata leg) internal override returns (bool, bytes memory) {
        try ISafe(account).execTransactionFromModuleReturnData(leg.to, leg.value, leg.data, CALL)
        returns (bool success, bytes memory output) {
            _look(account);
            return (success, output);
        } catch (bytes memory reason) {
            return (false, reason);
        }
    }

    function _hasLapsed(address account) internal view override returns (bool) {
        Watch memory watch = watches[account];
        // As the fallback handler, it could not tell a guard's call from a stranger's.
        return !watch.isLive || watch.nonce != ISafe(account).nonce() || !_seesModules(account)
            || _isNamedIn(account, FALLBACK_HANDLER_SLOT);
    }

    /// Ends the link if the Safe has changed, so that undoing the change does not bring it back.
    function _look(address account) private {
        if (watches[account].isLive && (_hasLapsed(account) || !_hasSameOwners(account))) delete watches[account];
    }

    /// A guard is not called between the steps of a delegate call, which could change the owners and change them back.
    function _lookAhead(bytes memory data, uint8 operation) private {
        if (operation != CALL && !_isBatchOfOutwardCalls(data)) delete watches[msg.sender];
        _look(msg.sender);
    }

    /// Whether this is a `multiSend` of plain calls, none of them to the Safe. The zero address also means the Safe.
    function _isBatchOfOutwardCalls(bytes memory data) private view returns (bool) {
        if (data.length < 68 || bytes4(data) != MULTI_SEND || _word(data, 4) != 32) return false;
        if (_word(data, 36) > data.length - 68) return false;
        // Each call has an operation, an address, a value, a length and its data.
        (uint256 at, uint256 end) = (68, 68 + _word(data, 36));
        while (at + 85 <= end) {
            address to = address(uint160(_word(data, at + 1) >> 96));
            if (uint8(data[at]) != CALL || to == msg.sender || to == address(0) || _word(data, at + 53) > end) return false;
            at += 85 + _word(data, at + 53);
        }
        return at == end;
    }

    function _word(bytes memory data, uint256 at) private pure returns (uint256 word) {
        assembly ("memory-safe") {
            word := mload(add(add(data, 32), at))
        }
    }

    /// Modules act without raising the nonce.
    function _seesModules(address account) private view returns (bool) {
        if (!ISafe(account).isModuleEnabled(address(this))) return false;
        (address[] memory modules,) = ISafe(account).getModulesPaginated(FIRST_MODULE, 2);
        return modules.length == 1 || _isNamedIn(account, MODULE_GUARD_SLOT);
    }

    /// Whether this slot of the Safe names the link. A Safe's call ignores the word's upper bytes.
    function _isNamedIn(address account, uint256 slot) private view returns (bool) {
        return address(uint160(abi.decode(ISafe(account).getStorageAt(slot, 1), (uint256)))) == address(this);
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
