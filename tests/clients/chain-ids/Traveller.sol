// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.13;

import {Chains} from "../../../contracts/Chains.sol";

/// Names chains by number alone, so the same bytecode runs on any network.
contract Traveller {
    uint256 public visitedFrom;

    function visit(uint256 number) external {
        Chains.callOn(Chains.id(number), address(this), 0, abi.encodeCall(this.arrive, ()));
    }

    function arrive() external {
        (visitedFrom,) = Chains.sender();
    }
}
