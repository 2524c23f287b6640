# N118: `shards replace` waited for ever after a split

**Found by** a model tester of the log's fixes. Both holders of a shard die as a split ends. The command waits for finality, which waits for it.

**Cause.** `wait_for_splits` has no exception for a shard that nobody serves.

**Fix.** `replace` stops waiting once some shard has no copy up. It keeps a shard's parts together, so the new node can still prove the whole. Other changes go on waiting, since they could part them.
The new node builds the parts from [an older snapshot](N135-snapshot-before-split.md) or from genesis.

**Test.** `a_replacement_does_not_wait_for_a_split_that_waits_for_it` in `crates/cli/tests/cluster/shards.rs`. **Cost.** None.
