# N697: `up` vouched for a clock that was a day behind

- **Found by:** a model tester of the fix of [N677](N677-clocks-behind-after-a-stop.md), which caused it. No release has it.
- **Showed:** transactions ran on the timestamp of the stop, even after the clock was put right. An expired deadline was met.
- **Cause:** such a clock now stops time, and `up` vouched for any stopped time. That started a count a day behind, and `up` then took the correction for a wrong clock.
- **Fix:** `up` does not vouch for a clock that is behind the stopped time. It prints the gap, and time starts once the clock is right.
- **Not chosen:** vouching again after the correction. Timestamps would stand still until then.
- **Test:** `up_that_starts_with_its_clock_far_behind_waits_until_that_is_right`. It failed without the fix.
- **Cost:** a network whose timestamps were once moved far ahead (K12) needs `vouch --time` at each start of `up`.
