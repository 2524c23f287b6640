// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

/// Spends gas and touches no state.
contract Burner {
    function burn(uint256 amount) external view returns (bytes32 digest) {
        uint256 floor = gasleft() - amount;
        while (gasleft() > floor) digest = keccak256(abi.encode(digest));
    }
}

/// Holds the cold state. Genesis fills its storage from slot 0 upwards.
contract Vault {
    error Empty();

    /// Rewrites one slot from its old value. It reverts if the slot reads as zero, as a lost value would.
    function touch(uint256 slot) external {
        bytes32 value;
        assembly { value := sload(slot) }
        if (value == 0) revert Empty();
        value = keccak256(abi.encode(value));
        assembly { sstore(slot, value) }
    }
}

/// Defeats speculation. Each step's branch and storage key depend on what the previous caller left.
contract Tangle {
    uint256 public state;
    uint256[64] private cells;

    /// Spends about `amount` gas, and at least one step's worth.
    function stir(uint256 amount) external {
        uint256 floor = gasleft() - amount;
        uint256 next = state;
        do {
            next = uint256(keccak256(abi.encode(next, msg.sender, cells[next % 64])));
            if (next & 0x700 == 0) cells[next % 64] = next;
        } while (gasleft() > floor);
        state = next;
    }
}
