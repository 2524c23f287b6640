// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {VM} from "../../../contracts/testing/Cheats.sol";
import {TestChains} from "../../../contracts/testing/TestChains.sol";

interface MoreCheats {
    struct Log { bytes32[] topics; bytes data; address emitter; }

    function assertEq(bytes calldata left, bytes calldata right, string calldata message) external pure;
    function deal(address account, uint256 balance) external;
    function getRecordedLogs() external returns (Log[] memory);
    function readFileBinary(string calldata path) external view returns (bytes memory);
    function recordLogs() external;
    function setNonceUnsafe(address account, uint64 nonce) external;
    function toString(uint256 value) external pure returns (string memory);
}

/// Repeats what a real cluster did, and expects the same results.
contract ReplayTest {
    enum Kind { Call, Create, Twin, Balance, CoinLogs }

    struct Step { Kind kind; uint256 chainId; uint256[] declared; address from; uint64 nonce; address to; uint256 value; bytes data; bool success; bytes output; }

    MoreCheats private constant MORE = MoreCheats(address(VM));

    function setUp() external {
        TestChains.install();
    }

    function testUnderPrank() external {
        _replay(false);
    }

    function testUnderStartPrank() external {
        _replay(true);
    }

    function _replay(bool lasting) private {
        Step[] memory steps = abi.decode(MORE.readFileBinary("steps.bin"), (Step[]));
        for (uint256 i; i < steps.length; i++) {
            (bool success, bytes memory output) = this.take(steps[i], lasting);
            MORE.assertEq(abi.encodePacked(success, output), abi.encodePacked(steps[i].success, steps[i].output), MORE.toString(i));
        }
    }

    function take(Step memory step, bool lasting) external returns (bool success, bytes memory output) {
        TestChains.select(step.chainId);
        TestChains.declare(step.declared);
        if (step.kind == Kind.Balance) return (true, abi.encode(step.to.balance));
        if (step.kind == Kind.Twin) return (true, abi.encodePacked(TestChains.deployTwin(0, step.data)));
        if (step.kind == Kind.CoinLogs) return (true, _coinLogs());

        MORE.recordLogs();
        MORE.deal(step.from, 1 ether);
        MORE.setNonceUnsafe(step.from, step.nonce);
        if (lasting) VM.startPrank(step.from, step.from);
        else VM.prank(step.from, step.from);
        if (step.kind == Kind.Create) (success, output) = (true, abi.encodePacked(_create(step.value, step.data)));
        else (success, output) = step.to.call{value: step.value}(step.data);
        if (lasting) VM.stopPrank();
    }

    /// Those of the last call, end to end.
    function _coinLogs() private returns (bytes memory all) {
        MoreCheats.Log[] memory logs = MORE.getRecordedLogs();
        for (uint256 i; i < logs.length; i++) {
            if (logs[i].emitter == 0xffffFFFfFFffffffffffffffFfFFFfffFFFfFFfE) all = abi.encodePacked(all, logs[i].topics, logs[i].data);
        }
    }

    function _create(uint256 value, bytes memory initCode) private returns (address created) {
        assembly ("memory-safe") {
            created := create(value, add(initCode, 32), mload(initCode))
        }
    }
}
