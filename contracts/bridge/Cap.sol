// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";

/// One token's daily cap. Withdrawals stand in a line, and each UTC day releases one more cap of it, from the front.
library Cap {
    struct Line {
        uint128 daily;
        uint128 day;
        /// The sum of all that ever joined.
        uint256 length;
        /// How much of the line is released by the end of `day`.
        uint256 released;
    }

    /// Gives where the amount ends in the line.
    function join(Line storage line, uint256 amount) internal returns (uint256) {
        advance(line);
        return line.length += amount;
    }

    function raise(Line storage line, uint128 daily) internal {
        line.released = advance(line) + daily - line.daily;
        line.daily = daily;
    }

    /// Gives how much is released today. What earlier days left unused is gone.
    function advance(Line storage line) internal returns (uint256) {
        uint256 today = block.timestamp / 1 days;
        if (today > line.day) {
            line.released = Math.min(line.length, line.released + (today - line.day - 1) * line.daily) + line.daily;
            line.day = uint128(today);
        }
        return line.released;
    }
}
