# N677: after a full stop with clocks a day behind, transactions ran on a frozen timestamp

- **Found by:** a model tester of the core.
- **Showed:** expired deadlines were met, every node was ready, and `status` showed no trouble.
- **Cause:** any median before the last timestamp counted as the running time.
- **Fix:** one that is over an hour behind stops time, as one that is so far ahead does. Right clocks or `vouch --time` start it.
- **Left:** clocks that are behind by less are believed, as they are while the network runs.
- **Test:** `clocks_that_come_back_a_day_behind_wait_for_right_ones_or_the_operator`. Without the fix it failed, because time ran. So did the tester's case.
- **Cost:** a network whose timestamps were once moved far ahead needs `vouch --time` after each full stop. `up` at first did that itself, which was [a bug](N697-up-vouches-for-a-slow-clock.md).

## The rest

- **Fix:** a median that is over 4 s before the last timestamp stops time, and [a panel](../network-time.md#a-panel-and-stale-counts-n676-n677) outvotes slow voters while one is right. The expected failure is now a plain test.
- **Limit:** voters that all come back equally slow, by less than the stop lasted, are believed.
