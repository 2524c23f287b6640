// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Chains} from "../Chains.sol";
import {VM} from "./Cheats.sol";
import {Dispatcher} from "./Dispatcher.sol";
import {COIN_LOGGER, CoinLogger, MockChains} from "./MockChains.sol";
import {World} from "./World.sol";

/// Lets `forge test` cross chains. docs/build/testing.md lists where it differs from a cluster.
library TestChains {
    address private constant CREATE2_FACTORY = 0x4e59b44847b379578588920cA78FbF26c0B4956C;

    /// Makes a network of 64 chains, and selects the first. Call it once, in `setUp`.
    function install() internal {
        VM.etch(address(Chains.SYSTEM), type(MockChains).runtimeCode);
        VM.allowCheatcodes(address(Chains.SYSTEM));
        VM.etch(address(COIN_LOGGER), type(CoinLogger).runtimeCode);
        VM.record();
        World.set(World.Field.TestContract, uint160(address(this)));
        select(Chains.id(1));
    }

    /// The home chain of the calls that follow. Each call that an invariant test makes starts on the chain that `setUp` left.
    function select(uint256 chainId) internal {
        require(World.bit(chainId) != 0, "TestChains: not a chain id");
        World.moveTo(chainId);
    }

    /// The access list of the calls that follow: the chains that they may touch. It starts empty.
    function declare(uint256[] memory chainIds) internal {
        World.set(World.Field.Declared, World.bits(chainIds));
    }

    function declareAll() internal {
        World.set(World.Field.Declared, type(uint256).max);
    }

    /// Deploys on the selected chain through the CREATE2 factory. Copies on different chains have their own code and storage.
    function deployTwin(bytes32 salt, bytes memory initCode) internal returns (address twin) {
        twin = address(uint160(uint256(keccak256(abi.encodePacked(hex"ff", CREATE2_FACTORY, salt, keccak256(initCode))))));
        World.moveTo(World.current());
        if (World.isElsewhere(twin)) {
            VM.etch(twin, "");
            VM.resetNonce(twin);
        }
        World.addTwin(twin);
        (bool success,) = CREATE2_FACTORY.call(abi.encodePacked(salt, initCode));
        require(success, "TestChains: deployment failed");
        VM.etch(World.codeOf(twin), twin.code);
        VM.etch(twin, type(Dispatcher).runtimeCode);
        VM.allowCheatcodes(twin);
    }
}
