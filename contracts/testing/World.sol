// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Chains} from "../Chains.sol";
import {VM} from "./Cheats.sol";

/// The stand-in's state. All chains share Foundry's one EVM, and moving between them swaps the storage of twins:
/// contracts with one address on several chains.
///
/// The current chain is `block.chainid` and nothing else, since Foundry resets that between an invariant test's calls.
///
/// It is written with `vm.store`, which works in a static call and is undone by a revert.
library World {
    enum Field {
        TestContract, Loaded, Depth, Declared, Standing, OriginChain, Signer, Home,
        RemoteChain, RemoteAccount, Opened, CrossingsUnderWay, TwinCount, Twin, IsTwin, Stored
    }

    function get(Field field) internal view returns (uint256) {
        return get(field, "");
    }

    function get(Field field, bytes memory key) internal view returns (uint256) {
        return uint256(VM.load(address(Chains.SYSTEM), keccak256(abi.encode(field, key))));
    }

    function set(Field field, uint256 value) internal {
        set(field, "", value);
    }

    function set(Field field, bytes memory key, uint256 value) internal {
        VM.store(address(Chains.SYSTEM), keccak256(abi.encode(field, key)), bytes32(value));
    }

    /// By a cheatcode, because the compiler may take `block.chainid` to be constant within a call.
    function current() internal view returns (uint256 chainId) {
        return VM.getChainId();
    }

    /// A chain's place in a set of chains. Zero for an id that is not a chain's.
    function bit(uint256 chainId) internal view returns (uint256) {
        bool known = chainId > Chains.id(0) && chainId <= Chains.id(64);
        return known ? 1 << (chainId - Chains.id(1)) : 0;
    }

    function bits(uint256[] memory chainIds) internal view returns (uint256 all) {
        for (uint256 i; i < chainIds.length; i++) all |= bit(chainIds[i]);
    }

    function moveTo(uint256 chainId) internal {
        uint256 from = get(Field.Loaded);
        for (uint256 i; from != chainId && i < get(Field.TwinCount); i++) {
            _swapStorage(address(uint160(get(Field.Twin, abi.encode(i)))), from, chainId);
        }
        set(Field.Loaded, chainId);
        VM.chainId(chainId);
    }

    function addTwin(address twin) internal {
        if (get(Field.IsTwin, abi.encode(twin)) == 1) return;
        set(Field.IsTwin, abi.encode(twin), 1);
        uint256 count = get(Field.TwinCount);
        set(Field.Twin, abi.encode(count), uint160(twin));
        set(Field.TwinCount, count + 1);
    }

    /// Where the code of the current chain's copy of a twin is kept.
    function codeOf(address twin) internal view returns (address) {
        return address(uint160(uint256(keccak256(abi.encode("flotilla.twin", current(), twin)))));
    }

    /// Whether `account` is a twin that only other chains have.
    function isElsewhere(address account) internal view returns (bool) {
        return get(Field.IsTwin, abi.encode(account)) == 1 && codeOf(account).code.length == 0;
    }

    /// Two passes, because a slot is listed once for each write.
    function _swapStorage(address twin, uint256 from, uint256 to) private {
        (, bytes32[] memory slots) = VM.accesses(twin);
        for (uint256 i; i < slots.length; i++) {
            set(Field.Stored, abi.encode(from, twin, slots[i]), uint256(VM.load(twin, slots[i])));
        }
        for (uint256 i; i < slots.length; i++) {
            VM.store(twin, slots[i], bytes32(get(Field.Stored, abi.encode(to, twin, slots[i]))));
        }
    }
}
