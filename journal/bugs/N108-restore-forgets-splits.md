# N108 and N107: a restored log forgot that shards had been split or moved

**Found by** a model tester of the operator's tools. After a restore, slots from before a split could not be exported (N108). Chain
nodes whose disks were older than a move refused to start, and asked for the config that they already had (N107).

**Cause.** The restored log had no placement. So it had no splits, and chain nodes took its shards for the config's, which may not take a shard away.

**Fix.** A restored log starts with a placement of its own: the config's holders, and the splits. `restore` finds those by bisection, since each
record's roots say how many shards each chain had. Asking the roots in `export` alone would have left the gateway and the chain nodes' duties wrong.

**Test.** `a_restored_log_knows_of_earlier_splits_and_moves` in `crates/cli/tests/cluster/restore.rs`.

**Cost.** After a restore only `flotilla shards` moves shards, and machines with different configs restore different logs, which refuse to join.
