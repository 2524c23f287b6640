# N890: a long call on a worker stopped the builder's heartbeats

- **Found by:** a model tester, by reading [turns](../turns.md). It was not reproduced on a cluster, and was in no release.
- **Cause:** the engine's pulse moves the time of the last progress on while a call spends gas. The sequencer no longer waits for that call, and put the time back to its frame's start at every step. After 1.5 s the builder looked wedged.
- **Fix:** that time never goes back.
- **Test:** `a_worker_that_is_still_spending_gas_keeps_the_heartbeats_going`, of the rule alone.
