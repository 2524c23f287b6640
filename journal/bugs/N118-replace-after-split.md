# N118: `shards replace` waits for ever after a split (open)

**Found by** a model tester of the log's fixes. Both holders of a shard die as a split ends. The command waits for finality, which waits for it.

**Cause.** `wait_for_splits` has no exception for a shard that nobody serves.

No fix has been tried.
