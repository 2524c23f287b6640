# K2: old disks served a fork

**Found by** reading, and shown by a model tester of the known bugs: two payments with one nonce were both final.

**Cause.** After 2 s the guard settled for one chain node, and after 5 s for no archive. It compared chain nodes by slot number alone.

**Fix.** When too few voters have kept running, a doubt is raised with all. It is cleared once the archive and every chain node with shards have answered, by slot and hash, or by `flotilla vouch`.
Doubts have ids, and voters copy each other's clearings, so a leader with no mount holds nothing up. A plain flag would have let a voter that was not yet told of a new doubt clear it.

**Not chosen.** All copies of any one shard would do if chain nodes' disks were never old. But a backup is usually put back on several machines at once.

**Tests.** `after_a_full_stop_the_log_waits_for_every_chain_node_or_the_operators_word`. Two tests of the archive relied on a log that serves while it is away. They now see it wait, and vouch.

**Cost.** A cold start takes at least 1 s. With any voter, chain node or the archive away, it needs the operator.
