// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Chains} from "../../../contracts/Chains.sol";
import {IChains} from "../../../contracts/IChains.sol";
import {TestChains} from "../../../contracts/testing/TestChains.sol";

contract DelegationTest {
    function testTheSystemContractAndProxiesRefuseDelegatecall() external {
        TestChains.install();
        TestChains.declareAll();
        (IChains system, uint256 far, address to) = (Chains.SYSTEM, Chains.id(2), address(0xbeef));
        bytes[7] memory calls = [
            abi.encodeCall(system.callOn, (far, to, "")),
            abi.encodeCall(system.readOn, (far, to, "")),
            abi.encodeCall(system.run, (new IChains.Leg[](0))),
            abi.encodeCall(system.declare, (new uint256[](0))),
            abi.encodeCall(system.proxyOf, (far, to)),
            abi.encodeCall(system.open, (far, to)),
            abi.encodeCall(system.remoteOf, (to))
        ];
        for (uint256 i; i < calls.length; i++) _assertRefused(address(system), calls[i]);
        _assertRefused(address(system), "");
        _assertRefused(system.open(far, to), "");
    }

    function _assertRefused(address code, bytes memory data) private {
        (bool success, bytes memory output) = code.delegatecall(data);
        assert(!success && keccak256(output) == keccak256(abi.encodeWithSignature("Error(string)", "flotilla: cannot delegate")));
    }
}
