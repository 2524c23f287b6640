# N576: an emptied node never found the log

**Found by** a model tester of the log. The first voters had been removed.

**Cause.** The later voters' addresses were only in the node's data directory.

**Fix.** A node that finds no leader asks the other nodes in its config. The leader also calls the nodes of the [roster](../roster.md) that it misses, in case all of those have left.

**Test.** `reads_revocations_and_emptied_nodes_outlast_the_first_voters`.

**Cost:** more calls while a node finds no leader, or the leader misses a node. It also has [the roster's](../roster.md#cost). Not timed.
