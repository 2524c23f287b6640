// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.20;

import {Counter} from "./Counter.sol";

interface Cheats {
    function startBroadcast() external;
}

contract Deploy {
    function run(bytes32 salt) external returns (Counter plain, Counter salted) {
        Cheats(address(uint160(uint256(keccak256("hevm cheat code"))))).startBroadcast();
        plain = new Counter();
        salted = new Counter{salt: salt}();
        for (uint256 amount = 1; amount <= 4; amount++) plain.add(amount);
        salted.add(plain.count());
    }
}
