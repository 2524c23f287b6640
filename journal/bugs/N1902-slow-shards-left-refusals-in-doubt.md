# N1902, N1903: with no fault, slow nodes left refusals in doubt

- **Found by:** the simulation, as `left-in-doubt` in seed 118. A model tester of the shards saw it once on starved cores.
- **Cause:** before a refusal for load stands, chain nodes are asked whether those bytes have run. The gateway gave them 1 s, whether they were dead or only overloaded.
- **Fix:** it waits up to 3 s more while every shard answers its polls. A sending gateway does so while its full one is well.
- **Cost:** such a refusal comes later. It was late already (K44).
- **Tests:** `a_slow_answer_is_awaited_longer_than_a_silent_one`, and that seed.

**N1903,** in seed 103, is the same kind. A slowed gateway was just under a second behind, so its lag counted as neither short nor long. It took that for a silent log, and asked nobody. It now asks whenever a probe has just ended. The test is `a_lag_that_is_neither_short_nor_long_is_told_from_a_silent_log`.
