# N135: `restore` could not use a snapshot from before a split

**Found by** a model tester of restore's fixes. With old records moved off, nothing is restored until the new shards have had snapshots.

**Cause.** Only the exact shard's folder is listed, never its parent's.

**Fix.** `restore` and chain nodes go on to the snapshots of the shards that it was split from. The log has no root for a part before its split, so the node replays past that before it uses the part,
and passes the snapshot over if the root is wrong. Loading the whole shard to check it at once would take up to 256 times the disk.

**Test.** `a_snapshot_from_before_a_split_restores_the_parts` in `crates/cli/tests/cluster/shards.rs`. **Cost.** Each part reads its own slices of the snapshot.
