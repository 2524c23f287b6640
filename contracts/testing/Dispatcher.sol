// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Chains} from "../Chains.sol";
import {IChains} from "../IChains.sol";
import {World} from "./World.sol";

/// The code at every twin's address. It runs the copy of the chain that `block.chainid` names, on that copy's storage.
contract Dispatcher {
    uint256 private constant STIPEND = 2300;

    fallback(bytes calldata data) external payable returns (bytes memory) {
        // Solidity's `transfer` gives too little gas to find the copy, which could store nothing with it.
        if (data.length == 0 && gasleft() <= STIPEND) return "";
        World.moveTo(block.chainid);
        address code = World.codeOf(address(this));
        if (data.length > 0 && code.code.length == 0) revert IChains.NoCode(block.chainid, address(this));
        (bool success, bytes memory output) = code.delegatecall(data);
        return Chains.passOn(success, output);
    }
}
