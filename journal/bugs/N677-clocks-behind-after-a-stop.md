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

## Voters that agree

- **Fix:** the panel was asked only when voters differed. It is now asked before every jump too. If most of the clocks that answer are over 4 s to one side of the voters', time waits for right clocks or `vouch --time`.
- **Not chosen:** jumping to the panel's time. Machines that do not vote could then move time by themselves.
- **Cost:** a silent member of the panel delays the first slot after a full stop by 0.5 s. Most other machines being wrong together now needs a vouch then.
- **Test:** `voters_that_come_back_equally_wrong_wait_if_most_other_clocks_differ`.
- **Limit:** if most machines' clocks are wrong by the same amount, every reading is what it would be after a longer or shorter stop, with right clocks on those machines and wrong ones on the rest. A rule that waits then would wait after every stop with one wrong clock. So the allowance bounds the error at an hour, and [the manual](../../docs/design/log.md#time) says so.
