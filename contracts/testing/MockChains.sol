// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Chains} from "../Chains.sol";
import {IChains} from "../IChains.sol";
import {Cheats, VM} from "./Cheats.sol";
import {World} from "./World.sol";

string constant CANNOT_DELEGATE = "flotilla: cannot delegate";

/// The code of every opened proxy. The system contract does its work.
contract MockProxy {
    fallback(bytes calldata data) external payable returns (bytes memory) {
        // Coins from the system contract itself are a crossing's value, on their way to its target.
        if (msg.sender == address(Chains.SYSTEM)) return "";
        MockChains system = MockChains(address(Chains.SYSTEM));
        if (!system.isOpen(address(this))) {
            require(system.isProxy(address(this)), CANNOT_DELEGATE);
            // Not open on this chain, so an empty account.
            return "";
        }
        bool areWaiting = msg.value == 0 && data.length == 0 && address(this).balance > 0 && !system.isStatic();
        return system.serveProxy{value: areWaiting ? address(this).balance : msg.value}(msg.sender, data, areWaiting);
    }
}

CoinLogger constant COIN_LOGGER = CoinLogger(address(type(uint160).max - 1));

/// Emits the log of a payment by a crossing or a leg, from the address that a cluster gives it.
contract CoinLogger {
    event Transfer(address indexed from, address indexed to, uint256 amount);

    function log(address from, address to, uint256 amount) external {
        emit Transfer(from, to, amount);
    }
}

/// Stands in for the system contract. Tests use it through `TestChains`.
contract MockChains {
    uint256 private constant GAS_TO_RETURN = 5000;

    modifier undelegated() {
        require(address(this) == address(Chains.SYSTEM), CANNOT_DELEGATE);
        _;
    }

    function callOn(uint256 chainId, address to, bytes calldata data) external payable undelegated returns (bytes memory) {
        return forward(msg.sender, chainId, to, data);
    }

    function readOn(uint256 chainId, address to, bytes calldata data) external view undelegated returns (bytes memory) {
        (bool success, bytes memory output) = address(this).staticcall(abi.encodeCall(this.forward, (msg.sender, chainId, to, data)));
        return abi.decode(Chains.passOn(success, output), (bytes));
    }

    /// A call to the open proxy `msg.sender`. It has passed on the call's value or, for an empty call, its waiting coins.
    function serveProxy(address caller, bytes calldata data, bool areWaiting) external payable returns (bytes memory) {
        (uint256 chainId, address target) = remoteOf(msg.sender);
        if (!areWaiting) return forward(caller, chainId, target, data);
        _requireDeclared(chainId);
        COIN_LOGGER.log(msg.sender, target, msg.value);
        _credit(target);
        return _isDirect(caller) ? bytes("") : this.forward(caller, chainId, target, data);
    }

    /// Running out of gas undoes a move, apart from `block.chainid`. So the crossing has a frame of its own.
    function forward(address caller, uint256 chainId, address to, bytes calldata data) public payable returns (bytes memory) {
        (uint256 near, bytes memory crossing) = (World.current(), abi.encodeCall(this.cross, (caller, chainId, to, data)));
        (bool success, bytes memory output) = address(this).call{value: msg.value, gas: gasleft() - GAS_TO_RETURN}(crossing);
        if (!success) VM.chainId(near);
        return abi.decode(Chains.passOn(success, output), (bytes));
    }

    function cross(address caller, uint256 chainId, address to, bytes calldata data) external payable returns (bytes memory) {
        return _cross(caller, chainId, to, data);
    }

    function run(IChains.Leg[] calldata legs) external undelegated returns (bytes[] memory results) {
        require(_isDirect(msg.sender), "flotilla: run must be the transaction's target");
        uint256 declared = World.get(World.Field.Declared);
        uint256 withLegs = declared;
        for (uint256 i; i < legs.length; i++) withLegs |= World.bit(legs[i].chainId);
        World.set(World.Field.Declared, withLegs);
        _begin(msg.sender);
        results = new bytes[](legs.length);
        for (uint256 i; i < legs.length; i++) {
            (bool success, bytes memory output) = _leg(legs[i]);
            if (!success && output.length == 0) revert IChains.LegFailed(i, legs[i].chainId);
            results[i] = Chains.passOn(success, output);
        }
        World.set(World.Field.Declared, declared);
    }

    function declare(uint256[] calldata chainIds) external undelegated {
        require(_isDirect(msg.sender), "flotilla: declare must be the transaction's target");
        for (uint256 i; i < chainIds.length; i++) _requireKnown(chainIds[i]);
        World.set(World.Field.Standing, abi.encode(World.current(), msg.sender), World.bits(chainIds));
    }

    function proxyOf(uint256 chainId, address target) external view undelegated returns (address) {
        _requireKnown(chainId);
        return Chains.proxyOf(chainId, target);
    }

    function open(uint256 chainId, address target) external undelegated returns (address proxy) {
        require(!isStatic(), "flotilla: open in a static call");
        _requireKnown(chainId);
        return chainId == World.current() ? target : _open(chainId, target);
    }

    function remoteOf(address proxy) public view undelegated returns (uint256 chainId, address target) {
        if (!isOpen(proxy) && World.get(World.Field.CrossingsUnderWay, abi.encode(World.current(), proxy)) == 0) return (0, address(0));
        chainId = World.get(World.Field.RemoteChain, abi.encode(proxy));
        target = address(uint160(World.get(World.Field.RemoteAccount, abi.encode(proxy))));
    }

    function isProxy(address account) public view returns (bool) {
        return World.get(World.Field.RemoteChain, abi.encode(account)) != 0;
    }

    function isOpen(address proxy) public view returns (bool) {
        return World.get(World.Field.Opened, abi.encode(World.current(), proxy)) == 1;
    }

    function isStatic() public returns (bool) {
        (bool wrote,) = address(this).call{gas: 10_000}(abi.encodeCall(this.write, ()));
        return !wrote;
    }

    /// Fails in a static call.
    function write() external {
        assembly ("memory-safe") {
            sstore(0, 0)
        }
    }

    fallback() external undelegated {
        revert("flotilla: bad calldata");
    }

    function _leg(IChains.Leg calldata leg) private returns (bool, bytes memory) {
        _requireKnown(leg.chainId);
        World.set(World.Field.OriginChain, leg.chainId);
        return _callAndLeave(_enter(leg.chainId), msg.sender, leg.to, leg.value, leg.data);
    }

    function _cross(address caller, uint256 chainId, address to, bytes calldata data) private returns (bytes memory) {
        _requireKnown(chainId);
        require(chainId != World.current(), "flotilla: call to own chain");
        _requireDeclared(chainId);

        uint256 near = _enter(chainId);
        address sender = isStatic() ? _name(near, caller) : _open(near, caller);
        if (msg.value > 0) {
            (bool credited,) = sender.call{value: msg.value}("");
            assert(credited);
        }
        _countCrossing(chainId, sender, true);
        (bool success, bytes memory output) = _callAndLeave(near, sender, to, msg.value, data);
        _countCrossing(chainId, sender, false);
        return Chains.passOn(success, output);
    }

    function _countCrossing(uint256 chainId, address sender, bool begins) private {
        uint256 count = World.get(World.Field.CrossingsUnderWay, abi.encode(chainId, sender));
        World.set(World.Field.CrossingsUnderWay, abi.encode(chainId, sender), begins ? count + 1 : count - 1);
    }

    /// Adds this call's value to a balance with no call, by the init code `PUSH20 target SELFDESTRUCT`.
    function _credit(address target) private {
        bytes memory initCode = abi.encodePacked(hex"73", target, hex"ff");
        assembly ("memory-safe") {
            if iszero(create(callvalue(), add(initCode, 32), mload(initCode))) { revert(0, 0) }
        }
    }

    /// Notes who signed, and where, while that can still be seen.
    function _begin(address signer) private {
        World.set(World.Field.Signer, uint160(signer));
        World.set(World.Field.Home, World.current());
        World.set(World.Field.OriginChain, World.current());
    }

    function _requireDeclared(uint256 chainId) private {
        if (World.get(World.Field.Depth) == 0) _begin(tx.origin);
        uint256 home = World.get(World.Field.Home);
        uint256 standing = World.get(World.Field.Standing, abi.encode(home, World.get(World.Field.Signer)));
        uint256 declared = World.bit(home) | World.get(World.Field.Declared) | standing;
        if (declared & World.bit(chainId) == 0) revert IChains.UndeclaredChain(chainId);
    }

    function _enter(uint256 chainId) private returns (uint256 near) {
        near = World.current();
        World.moveTo(chainId);
        World.set(World.Field.Depth, World.get(World.Field.Depth) + 1);
    }

    function _callAndLeave(uint256 near, address sender, address to, uint256 value, bytes calldata data)
        private
        returns (bool success, bytes memory output)
    {
        if (data.length == 0 || _hasCode(to)) (success, output) = _callAs(sender, to, value, data);
        else output = abi.encodeWithSelector(IChains.NoCode.selector, World.current(), to);
        World.set(World.Field.Depth, World.get(World.Field.Depth) - 1);
        // Also after a failure: a revert does not put `block.chainid` back.
        World.moveTo(near);
    }

    /// Twins and proxies have code in Foundry even where a cluster would give them none.
    function _hasCode(address account) private view returns (bool) {
        if (isProxy(account)) return isOpen(account);
        return Chains.hasCode(account) && !World.isElsewhere(account);
    }

    function _callAs(address sender, address to, uint256 value, bytes calldata data) private returns (bool success, bytes memory output) {
        if (value > 0) COIN_LOGGER.log(sender, to, value);
        address origin = _proxy(World.get(World.Field.OriginChain), address(uint160(World.get(World.Field.Signer))));
        // Foundry lets a prank nest only in one of its own kind.
        (Cheats.CallerMode mode,,) = VM.readCallers();
        if (mode == Cheats.CallerMode.RecurrentPrank) VM.startPrank(sender, origin);
        else VM.prank(sender, origin);
        (success, output) = to.call{value: value}(data);
        if (mode == Cheats.CallerMode.RecurrentPrank) VM.stopPrank();
    }

    function _open(uint256 chainId, address target) private returns (address proxy) {
        proxy = _name(chainId, target);
        if (proxy.code.length == 0) VM.etch(proxy, type(MockProxy).runtimeCode);
        World.set(World.Field.Opened, abi.encode(World.current(), proxy), 1);
    }

    /// Gives a proxy's address, and notes what it stands for.
    function _name(uint256 chainId, address target) private returns (address proxy) {
        proxy = _proxy(chainId, target);
        World.set(World.Field.RemoteChain, abi.encode(proxy), chainId);
        World.set(World.Field.RemoteAccount, abi.encode(proxy), uint160(target));
    }

    /// A call of its own, because the compiler may take `block.chainid` to be constant within one.
    function _proxy(uint256 chainId, address target) private view returns (address) {
        return this.proxyOf(chainId, target);
    }

    /// The test itself, or an account that it pranks as a signer, stands for a transaction.
    function _isDirect(address caller) private view returns (bool) {
        // A contract in its constructor has no code either.
        (Cheats.CallerMode mode, address pranked,) = VM.readCallers();
        bool isSigner = (mode != Cheats.CallerMode.None && caller == pranked) || caller == tx.origin;
        // A delegated account's own call cannot be told from its code's.
        bool signs = (isSigner && caller.code.length == 0) || uint160(caller) == World.get(World.Field.TestContract);
        return signs && World.get(World.Field.Depth) == 0;
    }

    function _requireKnown(uint256 chainId) private view {
        if (World.bit(chainId) == 0) revert IChains.UnknownChain(chainId);
    }
}
