// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Chains} from "../../../contracts/Chains.sol";

/// Makes the calls that it is told to, and reports everything that it saw.
contract Puppet {
    struct Call { address to; uint256 value; bytes data; bool isStatic; bool isCaught; }

    mapping(uint256 => uint256) private cells;

    /// A `cell` of zero writes nothing, so that static calls can succeed.
    function act(uint256 cell, Call[] calldata calls, bool fails) external payable returns (bytes memory seen) {
        if (cell != 0) cells[cell] += block.chainid;
        (uint256 fromChain, address from) = Chains.sender();
        seen = abi.encode(block.chainid, msg.sender, tx.origin, msg.value, fromChain, from, cells[1], cells[2]);
        for (uint256 i; i < calls.length; i++) seen = abi.encodePacked(seen, _make(calls[i]));
        seen = abi.encodePacked(seen, block.chainid, tx.origin, cells[1], cells[2]);
        require(!fails, string(seen));
    }

    /// A write in a static call burns all its gas, so each call gets only half.
    function _make(Call calldata call) private returns (bytes memory) {
        (bool success, bytes memory output) = call.isStatic
            ? call.to.staticcall{gas: gasleft() / 2}(call.data)
            : call.to.call{gas: gasleft() / 2, value: call.value}(call.data);
        require(success || call.isCaught, string(output));
        return abi.encodePacked(success, keccak256(output));
    }

    receive() external payable {}
}

/// Notes each payment that it is told of.
contract Till {
    bytes32 public seen;

    receive() external payable {
        seen = keccak256(abi.encode(seen, msg.sender, msg.value));
    }
}
