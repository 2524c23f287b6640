// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Chains} from "@flotilla/sdk/contracts/Chains.sol";
import {IChains} from "@flotilla/sdk/contracts/IChains.sol";
import {TestChains} from "@flotilla/sdk/contracts/testing/TestChains.sol";
import {OmniToken} from "./OmniToken.sol";

/// Unit tests for `forge test`, with no cluster.
contract OmniTokenTest {
    uint256 private constant SUPPLY = 1000;
    uint256[] private chainIds = [Chains.id(2), Chains.id(1)];
    OmniToken private token;

    function setUp() external {
        TestChains.install();
        bytes memory initCode = abi.encodePacked(type(OmniToken).creationCode, abi.encode(Chains.id(1), this, SUPPLY));
        for (uint256 i; i < chainIds.length; i++) {
            TestChains.select(chainIds[i]);
            token = OmniToken(TestChains.deployTwin(0, initCode));
        }
    }

    function testMovingTokensKeepsTheSupply(address to, uint256 amount) external {
        amount %= SUPPLY + 1;
        TestChains.declare(chainIds);

        token.transferTo(Chains.id(2), to, amount);

        assert(token.balanceOf(address(this)) == SUPPLY - amount);
        assert(token.supplyOn(chainIds) == SUPPLY);
        TestChains.select(Chains.id(2));
        assert(token.balanceOf(to) == amount);
    }

    function testAnUndeclaredChainReverts() external {
        try token.transferTo(Chains.id(2), address(this), 1) {
            assert(false);
        } catch (bytes memory reason) {
            assert(bytes4(reason) == IChains.UndeclaredChain.selector);
        }
    }
}
