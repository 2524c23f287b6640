// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Clones} from "@openzeppelin/contracts/proxy/Clones.sol";

/// Deploys a clone for each caller, and numbers them. Creation always runs in the plain machine.
contract Launchpad {
    address public immutable template;
    uint256 public count;
    mapping(address clone => uint256) public numberOf;

    event Launched(address indexed owner, address clone, uint256 number);

    constructor(address template_) {
        template = template_;
    }

    function launch(uint256 salt) external returns (address clone) {
        clone = Clones.cloneDeterministic(template, keccak256(abi.encode(msg.sender, salt)));
        numberOf[clone] = ++count;
        emit Launched(msg.sender, clone, count);
    }
}
