# N502: strangers' traffic failed confirmed calls in a redo

**Found by** a model tester of execution.

**How it showed.** After one reorg with no competitor, up to five of five long calls became final failed entries, though their paths were unchanged. Strangers' bets had spent the redo's budget, and others made payments on another chain.

**Cause.** There were two. Any call to the engine answered the questions of long runs, and a call for new sends answered from a state that withholds owed keys. So the revoked run missed, guessed, and started again, and its wrong guesses counted as rounds. Second, rounds and CPU time could fail a transaction by themselves, though both are measurements.

**Fix.** Long runs read the whole view, and their results are still checked against the call's own state. A transaction now fails for cost only once a dry run on the true state proves that it diverges: it ends with other gas, spends more than its old gas can account for, or first misses a key that no abandoned frame lists. The clock cannot stop a dry run before that.

| Other option | Why not |
|---|---|
| Hold a revoked run's questions until the redo's next call | A run whose transaction is then dropped would keep its thread for ever |
| Compare the values that it reads with the old ones | Frames list keys by slot, and no values |

**Tests.** `strangers_do_not_make_a_revoked_long_call_run_again` and `a_call_that_does_what_it_did_before_does_not_fail_though_its_frame_gives_no_time`. `check` now reports a failed entry whose gas would have been the same, and counts a budget for each redo.

**Cost.** A redo's time is bounded less tightly than in [redo-time.md](../redo-time.md). A call that burned its gas at once and now spins runs for 1.25 times its old gas, plus 200,000, before it fails. If it ends with the same gas, it does not fail at all. Dry runs hold the execution thread for that long.

**Without the fix.** With long runs reading only the call's own state, the first test failed: each call took 130 ms in traffic, and 65 ms alone. With no proof of divergence asked for, the second failed on a failed entry.
