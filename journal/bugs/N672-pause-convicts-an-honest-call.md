# N672: pausing a builder in a redo failed an honest call that had a receipt

**Found by** a model tester of the builder, in 1 of 28 runs, and in 1 of 2 on 0.4.0. A lone builder and its trial's child were twice paused for 5.5 s. A call's status 1 became a failed entry.

**Cause.** A round that took 5 s by the wall clock counted as a hang, and two hangs convict. A child that got no core for that long would do the same. New sends could likewise be refused as poisonous.

**Fix.** The builder looks at the child four times a second. It counts the child's CPU time, or the whole interval if all its threads sleep, and never more than the interval.
A child that is stopped, or waits for a core or a disk, is waited for with a warning.

| Option | Why not |
|---|---|
| Count the builder's ticks | It misses a child that is starved, or resumed after the builder. |
| Count only CPU time | A deadlock would hold the redo for good. |

**Tests.** `a_paused_child_has_not_hung` and `a_child_that_sleeps_has_hung_but_not_for_the_builders_pauses`, both seen to fail with the old timer.
The tester's script, changed to resume the child up to 0.4 s after the builder, failed the call in its one run before the fix, and ran it in both runs after.

Cost: a child that is stopped for good, while its builder runs, holds the redo until it is resumed or killed. A real hang takes longer to find on a busy machine.
