// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Chains} from "../../../contracts/Chains.sol";
import {TestChains} from "../../../contracts/testing/TestChains.sol";

contract HaltsTest {
    function halt() external pure {
        assembly {
            invalid()
        }
    }

    function chainId() external view returns (uint256) {
        return block.chainid;
    }

    function testACallerThatCatchesAFarHaltIsOnItsOwnChain() external {
        TestChains.install();
        TestChains.declareAll();
        bytes memory crossing = abi.encodeCall(Chains.SYSTEM.callOn, (Chains.id(2), address(this), abi.encodeCall(this.halt, ())));
        // With little gas, the stand-in itself runs out on the way.
        for (uint256 gas = 1000; gas < 500_000; gas += 1000) {
            (bool success,) = address(Chains.SYSTEM).call{gas: gas}(crossing);
            assert(!success && this.chainId() == Chains.id(1));
        }
    }
}
