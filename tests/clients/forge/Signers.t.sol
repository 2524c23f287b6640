// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Chains} from "../../../contracts/Chains.sol";
import {VM} from "../../../contracts/testing/Cheats.sol";
import {TestChains} from "../../../contracts/testing/TestChains.sol";

interface PlainPrank {
    function prank(address sender) external;
}

contract Early {
    bool public wasRefused;

    constructor() {
        try Chains.SYSTEM.declare(new uint256[](0)) {} catch Error(string memory reason) {
            wasRefused = keccak256(bytes(reason)) == keccak256("flotilla: declare must be the transaction's target");
        }
    }
}

contract Batch {
    function declare() external returns (bool success) {
        (success,) = address(Chains.SYSTEM).call(abi.encodeCall(Chains.SYSTEM.declare, (new uint256[](0))));
    }
}

/// Who may call what must be a transaction's target.
contract SignersTest {
    address private constant SIGNER = address(0xa11ce);

    function setUp() external {
        TestChains.install();
    }

    function testAConstructorIsNoSigner() external {
        assert(new Early().wasRefused());
        VM.prank(SIGNER, SIGNER);
        assert(new Early().wasRefused());
    }

    function testASignersDelegatedCodeIsNone() external {
        VM.etch(SIGNER, abi.encodePacked(hex"ef0100", new Batch()));
        VM.prank(SIGNER, SIGNER);
        assert(!Batch(SIGNER).declare());
    }

    function testAPrankedAccountIsOne() external {
        PlainPrank(address(VM)).prank(SIGNER);
        Chains.SYSTEM.declare(new uint256[](0));
    }
}
