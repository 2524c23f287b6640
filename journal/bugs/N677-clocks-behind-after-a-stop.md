# N677: after a full stop with clocks a day behind, transactions ran on a frozen timestamp

- **Found by:** a model tester of the core.
- **Showed:** expired deadlines were met, every node was ready, and `status` showed no trouble.
- **Cause:** any median before the last timestamp counted as the running time.
- **Fix:** one that is over an hour behind stops time, as one that is so far ahead does. Right clocks or `vouch --time` start it.
- **Left:** clocks that are behind by less are believed, as they are while the network runs.
- **Test:** `clocks_that_come_back_a_day_behind_wait_for_right_ones_or_the_operator`. It was not run without the fix. The tester's case was, and failed.
- **Cost:** a network whose timestamps were once moved far ahead needs `vouch --time` after each full stop. `up` does that itself.
