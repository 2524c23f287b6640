# N54: one slow reader stopped every other client's lookups

**Found by.** A model tester of the gateway.

**How it showed.** A socket asked for old logs and did not read. Others' lookups hung for 18 s.

**Cause.** A log query's fetches were not polled while it waited for room, and held the gateway's turns with the chain nodes.

**Fix.** Each fetch is a task of its own (`workers::apart`).

**Test.** Only the mechanism has one, in `methods/receipts.rs`. The race itself was checked with the tester's script.

**Cost.** A task for each old block.
