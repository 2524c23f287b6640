# N591: cross-chain calls that shared totals stalled every sender

**Found by** a model tester of execution. Bursts of 80 calls each added to 1,500 counters, and 84 of 200 bystanders were refused.

**Cause.** For each total that had moved, the committer searched all of the guess's writes and passed over all of its journal's events.

**Fix.** Each event names its read, so one pass shifts everything. Removing sums would have put every call that shares a total back on the committer.

**The same mistake elsewhere.** Five more searches ran once for each key: in the learner's state, the list of code that a run read, a schedule's check for surprises, its list of earlier writers, and the scouts' search of a call's input. The first four now use a set or a sorted list, and the last looks at 16 keys at most. The tracer's lists of accounts are still searched, on its own thread and within its limit on nodes.

**Test.** `crates/engine/tests/growth.rs` has Valgrind count the instructions for 43 inputs and ways of running, at two sizes. Ten times the size may take 13 times the work and 20 times the memory. These failed without the fixes:

| Work at ten times the size | Before | After |
|---|---|---|
| Shared totals in a crossing | 67.1 | 10.3 |
| Shared slots, in a schedule | 15.0 | 10.6 |
| Tracing many reads | 15.4 | 7.0 |

Its first version passed with the bug. The engine had not learned the loop, so it ran the large call in the machine. The test now asserts that it has.

In the finder's case nobody is refused, and the longest wait is 39 ms, or 146 with payouts.

**Cost.** A binary search for each write of a guess whose totals moved. No result changes.
