// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Chains} from "../Chains.sol";
import {IChains} from "../IChains.sol";

/// `IChains.run` for smart accounts: one call by an account makes it act on several chains, all or none.
///
/// An account obeys its own address on exactly the chains that it has passed to `allow`. Whoever can make it call this
/// contract on one of those chains has full control of it here. The module holds no signatures, funds or admin key.
abstract contract AccountLink {
    struct Link { uint256[] chainIds; bytes32 owners; }

    address private constant CREATE2_FACTORY = 0x4e59b44847b379578588920cA78FbF26c0B4956C;

    mapping(address account => Link) private links;

    event Allowed(address indexed account, uint256[] chainIds);

    error NotFromFactory();
    error NoModuleOn(uint256 chainId);
    /// The account is missing on that chain, or has other owners there.
    error OtherOwnersOn(uint256 chainId);
    error NotAllowed(uint256 fromChain);
    error OwnersChanged();
    /// The owners are those of `allow`, but may have been others since.
    error Lapsed();
    error LegFailed(uint256 index, bytes reason);

    /// Copies trust each other by address. Only the factory's addresses commit to the code, on every chain.
    constructor() {
        if (msg.sender != CREATE2_FACTORY) revert NotFromFactory();
    }

    /// Replaces the chains from which the caller takes orders. It reads each, so the transaction must declare them.
    function allow(uint256[] memory chainIds) public virtual {
        // The caller may be in its constructor, with no code yet.
        bytes32 owners = chainIds.length == 0 ? bytes32(0) : keccak256(_owners(msg.sender));
        for (uint256 i; i < chainIds.length; i++) {
            if (chainIds[i] == block.chainid) continue;
            (bool success, bytes memory answer) =
                _callCopy(IChains.readOn.selector, chainIds[i], abi.encodeCall(this.ownersOf, (msg.sender)));
            if (abi.decode(Chains.passOn(success, answer), (bytes32)) != owners) revert OtherOwnersOn(chainIds[i]);
        }
        links[msg.sender] = Link(chainIds, owners);
        emit Allowed(msg.sender, chainIds);
    }

    /// Makes each call as the caller's own address on the leg's chain, spending its balance there.
    function run(IChains.Leg[] calldata legs) public virtual returns (bytes[] memory results) {
        results = new bytes[](legs.length);
        for (uint256 i; i < legs.length; i++) {
            (bool success, bytes memory output) =
                legs[i].chainId == block.chainid ? _runHere(msg.sender, legs[i]) : _cross(legs[i]);
            if (!success) revert LegFailed(i, output);
            results[i] = output;
        }
    }

    /// One leg of a `run` that `account` called on `fromChain`. Only the copy there may call it.
    function arrive(uint256 fromChain, address account, IChains.Leg calldata leg) external returns (bool, bytes memory) {
        Chains.requireSender(fromChain, address(this));
        if (!_contains(links[account].chainIds, fromChain)) revert NotAllowed(fromChain);
        // An owner who was removed here must not come back in through a chain that still has them.
        if (!_hasSameOwners(account)) revert OwnersChanged();
        if (_hasLapsed(account)) revert Lapsed();
        _admit(account);
        return _runHere(account, leg);
    }

    function allowed(address account) external view returns (uint256[] memory chainIds) {
        return links[account].chainIds;
    }

    /// A digest of who controls `account`, as far as its standard tells. Zero if it has no code.
    function ownersOf(address account) public view returns (bytes32) {
        return account.code.length == 0 ? bytes32(0) : keccak256(_owners(account));
    }

    function _hasSameOwners(address account) internal view returns (bool) {
        return ownersOf(account) == links[account].owners;
    }

    function _hasLapsed(address) internal view virtual returns (bool) {
        return false;
    }

    /// Reverts if the account must obey no other chain.
    function _admit(address) internal virtual {}

    function _owners(address account) internal view virtual returns (bytes memory);

    /// Has `account` make the leg's call, and gives its return or revert data.
    function _execute(address account, IChains.Leg calldata leg) internal virtual returns (bool, bytes memory);

    function _runHere(address account, IChains.Leg calldata leg) private returns (bool, bytes memory) {
        if (leg.data.length == 0 || Chains.hasCode(leg.to)) return _execute(account, leg);
        return (false, abi.encodeWithSelector(IChains.NoCode.selector, block.chainid, leg.to));
    }

    function _cross(IChains.Leg calldata leg) private returns (bool, bytes memory) {
        (bool success, bytes memory answer) =
            _callCopy(IChains.callOn.selector, leg.chainId, abi.encodeCall(this.arrive, (block.chainid, msg.sender, leg)));
        return success ? abi.decode(answer, (bool, bytes)) : (false, answer);
    }

    /// Calls this contract on another chain, by `callOn` or `readOn`, and gives its return or revert data.
    function _callCopy(bytes4 crossing, uint256 chainId, bytes memory data) private returns (bool success, bytes memory output) {
        (success, output) = address(Chains.SYSTEM).call(abi.encodeWithSelector(crossing, chainId, address(this), data));
        if (success) output = abi.decode(output, (bytes));
        // Before version 4 of the rules, a crossing to an address with no code succeeds, with no output.
        bool isMissing = success
            ? output.length == 0
            : keccak256(output) == keccak256(abi.encodeWithSelector(IChains.NoCode.selector, chainId, address(this)));
        if (isMissing) return (false, abi.encodeWithSelector(NoModuleOn.selector, chainId));
    }

    function _contains(uint256[] storage chainIds, uint256 chainId) private view returns (bool) {
        for (uint256 i; i < chainIds.length; i++) {
            if (chainIds[i] == chainId) return true;
        }
        return false;
    }
}
