// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Chains} from "../../../contracts/Chains.sol";
import {TestChains} from "../../../contracts/testing/TestChains.sol";

contract Twin {
    uint256 public immutable compiledOn = block.chainid;
    uint256 public storedOn = block.chainid;
    uint256 public count;

    function add() external {
        count++;
    }

    function addOn(uint256 chainId) external {
        Chains.callOn(chainId, address(this), 0, abi.encodeCall(this.add, ()));
    }

    receive() external payable {}
}

contract Handler {
    Twin private immutable twin;
    mapping(uint256 chainId => uint256) public added;

    constructor(Twin twin_) {
        twin = twin_;
    }

    function select(uint8 chain) external {
        TestChains.select(Chains.id(1 + chain % 3));
    }

    function add() external {
        added[block.chainid]++;
        twin.add();
    }

    function addOn(uint8 chain) external {
        added[Chains.id(1 + chain % 3)]++;
        twin.addOn(Chains.id(1 + chain % 3));
    }
}

contract TwinsTest {
    Twin private twin;
    Handler private handler;

    function setUp() external {
        TestChains.install();
        TestChains.declareAll();
        for (uint256 chain = 1; chain <= 3; chain++) {
            TestChains.select(Chains.id(chain));
            twin = Twin(payable(TestChains.deployTwin(0, type(Twin).creationCode)));
        }
        handler = new Handler(twin);
    }

    function targetContracts() external view returns (address[] memory targets) {
        targets = new address[](1);
        targets[0] = address(handler);
    }

    /// forge-config: default.invariant.runs = 16
    /// forge-config: default.invariant.depth = 30
    /// forge-config: default.invariant.fail-on-revert = true
    function invariantATwinHasTheStorageOfTheChainThatItIsCalledOn() external {
        require(twin.storedOn() == block.chainid, "another chain's storage");
        for (uint256 chain = 1; chain <= 3; chain++) {
            TestChains.select(Chains.id(chain));
            require(twin.count() == handler.added(Chains.id(chain)), "a write went to another chain");
        }
    }

    function testEachCopyHasItsOwnImmutables() external {
        TestChains.select(Chains.id(2));
        assert(twin.compiledOn() == Chains.id(2));
    }

    function testATwinCannotBeCalledWhereItWasNotDeployed() external {
        TestChains.select(Chains.id(4));
        (bool success,) = address(twin).call(abi.encodeCall(twin.add, ()));
        assert(!success);
    }

    function testATwinTakesAPaymentThatHasOnlyTheStipend() external {
        (bool success,) = address(twin).call{value: 1, gas: 0}("");
        assert(success && address(twin).balance == 1);
    }
}
