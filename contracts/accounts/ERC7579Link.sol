// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {IChains} from "../IChains.sol";
import {AccountLink} from "./AccountLink.sol";

interface IERC7579Account {
    function execute(bytes32 mode, bytes calldata execution) external payable;
    function executeFromExecutor(bytes32 mode, bytes calldata execution) external payable returns (bytes[] memory);
    function installModule(uint256 moduleTypeId, address module, bytes calldata data) external;
    function uninstallModule(uint256 moduleTypeId, address module, bytes calldata data) external;
    function isModuleInstalled(uint256 moduleTypeId, address module, bytes calldata context) external view returns (bool);
}

/// The link as an ERC-7579 hook and executor, also for EIP-7702 accounts that delegate to an ERC-7579 implementation.
///
/// The standard hides who owns an account. So the link lapses at anything that may change that, which it sees as the
/// account's hook. As a hook it refuses only malformed executions.
contract ERC7579Link is AccountLink {
    struct Execution { address target; uint256 value; bytes data; }
    /// `Unproven` until the account has shown that it skips the hook at no execution.
    enum Standing { Lapsed, Unproven, Live }

    uint256 private constant VALIDATOR = 1;
    uint256 private constant EXECUTOR = 2;
    uint256 private constant HOOK = 4;
    /// The first byte of a mode.
    bytes1 private constant SINGLE = 0x00;
    bytes1 private constant BATCH = 0x01;
    /// One ordinary call, whose failure reverts.
    bytes32 private constant SINGLE_CALL = 0;
    /// A target that is no module may use all that it is given.
    uint256 private constant ASKING_GAS = 20_000;

    /// An account that hooks only a transaction's first execution shows one at most.
    uint256 private constant PROBES = 2;

    mapping(address account => Standing) private standing;

    /// The account has not installed the link as its hook.
    error NotHook();
    /// The account executes some calls without showing them to its hook.
    error HookSkipped();

    function allow(uint256[] memory chainIds) public override {
        // An account in its constructor cannot be asked yet. Every leg asks again.
        if (chainIds.length > 0 && msg.sender.code.length > 0 && !_isHookOf(msg.sender)) revert NotHook();
        super.allow(chainIds);
        standing[msg.sender] = chainIds.length > 0 ? Standing.Unproven : Standing.Lapsed;
    }

    /// Its answer is not empty if the link must lapse afterwards too.
    function preCheck(address, uint256, bytes calldata call) external returns (bytes memory) {
        (bool mayChange, bool afterAllow) = _mayChangeOwners(call);
        if (mayChange) standing[msg.sender] = Standing.Lapsed;
        // Counts what each account has shown in this transaction.
        assembly ("memory-safe") {
            tstore(caller(), add(tload(caller()), 1))
        }
        return afterAllow ? bytes(hex"01") : bytes("");
    }

    function postCheck(bytes calldata answer) external {
        if (answer.length > 0) standing[msg.sender] = Standing.Lapsed;
    }

    /// `data` is empty, or the ABI-encoded argument of `allow`.
    function onInstall(bytes calldata data) external {
        allow(data.length == 0 ? new uint256[](0) : abi.decode(data, (uint256[])));
    }

    function onUninstall(bytes calldata) external {
        allow(new uint256[](0));
    }

    function isModuleType(uint256 moduleTypeId) external pure returns (bool) {
        return moduleTypeId == EXECUTOR || moduleTypeId == HOOK;
    }

    function _execute(address account, IChains.Leg calldata leg) internal override returns (bool, bytes memory) {
        try IERC7579Account(account).executeFromExecutor(SINGLE_CALL, abi.encodePacked(leg.to, leg.value, leg.data))
        returns (bytes[] memory outputs) {
            return (true, outputs[0]);
        } catch (bytes memory reason) {
            return (false, reason);
        }
    }

    function _hasLapsed(address account) internal view override returns (bool) {
        return standing[account] == Standing.Lapsed || !_isHookOf(account);
    }

    /// Before the first leg after `allow`, has the account execute harmless calls, which the hook must see.
    function _admit(address account) internal override {
        if (standing[account] == Standing.Live) return;
        standing[account] = Standing.Live;
        uint256 before = _shownBy(account);
        bytes memory probe = abi.encodePacked(address(this), uint256(0), abi.encodeCall(this.isModuleType, (HOOK)));
        for (uint256 i; i < PROBES; i++) IERC7579Account(account).executeFromExecutor(SINGLE_CALL, probe);
        if (_shownBy(account) < before + PROBES) revert HookSkipped();
    }

    function _shownBy(address account) private view returns (uint256 count) {
        uint256 key = uint160(account);
        assembly ("memory-safe") {
            count := tload(key)
        }
    }

    function _isHookOf(address account) private view returns (bool) {
        return IERC7579Account(account).isModuleInstalled(HOOK, address(this), "");
    }

    /// Also gives whether that may follow the call's last `allow`. Anyone can call an account's fallback handlers, so
    /// other calls change nothing here.
    function _mayChangeOwners(bytes calldata call) private view returns (bool mayChange, bool afterAllow) {
        bytes4 selector = bytes4(call);
        if (selector == IERC7579Account.installModule.selector || selector == IERC7579Account.uninstallModule.selector) return (true, false);
        if (selector != IERC7579Account.execute.selector && selector != IERC7579Account.executeFromExecutor.selector) return (false, false);
        (bytes32 mode, bytes memory execution) = abi.decode(call[4:], (bytes32, bytes));
        if (mode[0] == SINGLE) return (_holdsOwners(address(bytes20(execution))), false);
        if (mode[0] != BATCH) return (true, true);
        Execution[] memory batch = abi.decode(execution, (Execution[]));
        for (uint256 i; i < batch.length; i++) {
            if (_holdsOwners(batch[i].target)) (mayChange, afterAllow) = (true, true);
            if (_callsAllow(batch[i])) afterAllow = false;
        }
    }

    /// Directly, or by installing the link.
    function _callsAllow(Execution memory step) private view returns (bool) {
        if (step.target == address(this)) return bytes4(step.data) == this.allow.selector;
        bytes memory data = step.data;
        if (step.target != msg.sender || bytes4(data) != IERC7579Account.installModule.selector || data.length < 68) return false;
        uint256 module;
        assembly ("memory-safe") {
            module := mload(add(data, 68))
        }
        return module == uint160(address(this));
    }

    /// Some accounts take the zero address for their own, and some do not report a validator that is built into them.
    function _holdsOwners(address target) private view returns (bool) {
        if (target == msg.sender || target == address(0)) return true;
        return IERC7579Account(msg.sender).isModuleInstalled(VALIDATOR, target, "") || _saysItValidates(target);
    }

    function _saysItValidates(address target) private view returns (bool) {
        if (target.code.length == 0) return false;
        (bool success, bytes memory answer) = target.staticcall{gas: ASKING_GAS}(abi.encodeCall(this.isModuleType, (VALIDATOR)));
        return success && bytes32(answer) == bytes32(uint256(1));
    }

    /// ERC-7579 has no way to ask who owns an account.
    function _owners(address) internal pure override returns (bytes memory) {
        return "";
    }
}
