# N106: a hung mount and one reader stopped the network

**Found by** a model tester of the operator's tools. After 40 s nothing was sealed.

**Cause.** Each read of the archive kept a thread of the pool that the log's own disk uses.

**Fix.** At most 64 reads of a directory are under way, and each keeps its turn until its thread returns. Writes begin with such a read.

**Tests.** `a_mount_that_hangs_leaves_threads_for_the_nodes_own_disk`. No cost.
