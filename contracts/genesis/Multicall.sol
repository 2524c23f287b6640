// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.20;

/// Batches calls. It has Multicall3's interface and revert reasons, and stands at its address.
contract Multicall {
    struct Call { address target; bytes data; }
    struct Fallible { address target; bool mayFail; bytes data; }
    struct Paid { address target; bool mayFail; uint256 value; bytes data; }
    struct Result { bool success; bytes output; }

    function aggregate(Call[] calldata calls) external payable returns (uint256, bytes[] memory outputs) {
        outputs = new bytes[](calls.length);
        for (uint256 i; i < calls.length; i++) outputs[i] = attempt(calls[i].target, false, 0, calls[i].data).output;
        return (block.number, outputs);
    }

    function tryAggregate(bool mustSucceed, Call[] calldata calls) public payable returns (Result[] memory results) {
        results = new Result[](calls.length);
        for (uint256 i; i < calls.length; i++) results[i] = attempt(calls[i].target, !mustSucceed, 0, calls[i].data);
    }

    /// The hash is always zero, since the current block has none in the EVM.
    function tryBlockAndAggregate(bool mustSucceed, Call[] calldata calls) public payable returns (uint256, bytes32, Result[] memory) {
        return (block.number, 0, tryAggregate(mustSucceed, calls));
    }

    function blockAndAggregate(Call[] calldata calls) external payable returns (uint256, bytes32, Result[] memory) {
        return tryBlockAndAggregate(true, calls);
    }

    function aggregate3(Fallible[] calldata calls) external payable returns (Result[] memory results) {
        results = new Result[](calls.length);
        for (uint256 i; i < calls.length; i++) results[i] = attempt(calls[i].target, calls[i].mayFail, 0, calls[i].data);
    }

    function aggregate3Value(Paid[] calldata calls) external payable returns (Result[] memory results) {
        results = new Result[](calls.length);
        uint256 offered;
        for (uint256 i; i < calls.length; i++) {
            offered += calls[i].value;
            results[i] = attempt(calls[i].target, calls[i].mayFail, calls[i].value, calls[i].data);
        }
        require(offered == msg.value, "Multicall3: value mismatch");
    }

    function getBasefee() external view returns (uint256) { return block.basefee; }
    function getBlockHash(uint256 number) external view returns (bytes32) { return blockhash(number); }
    function getBlockNumber() external view returns (uint256) { return block.number; }
    function getChainId() external view returns (uint256) { return block.chainid; }
    function getCurrentBlockCoinbase() external view returns (address) { return block.coinbase; }
    function getCurrentBlockDifficulty() external view returns (uint256) { return block.prevrandao; }
    function getCurrentBlockGasLimit() external view returns (uint256) { return block.gaslimit; }
    function getCurrentBlockTimestamp() external view returns (uint256) { return block.timestamp; }
    function getEthBalance(address account) external view returns (uint256) { return account.balance; }
    function getLastBlockHash() external view returns (bytes32) { unchecked { return blockhash(block.number - 1); } }

    function attempt(address target, bool mayFail, uint256 value, bytes calldata data) private returns (Result memory result) {
        (result.success, result.output) = target.call{value: value}(data);
        require(result.success || mayFail, "Multicall3: call failed");
    }
}
