# N135: `restore` cannot use a snapshot from before a split (open)

**Found by** a model tester of restore's fixes. With old records moved off, nothing is restored until the new shards have had snapshots.

**Cause.** Only the exact shard's folder is listed, never its parent's.

No fix has been tried.
