# N63: `plan --add` renumbered running nodes' ports

**Found by** model testers of shards and of the manual, after editing one node's `host`.

**Cause.** Ports were numbered again for all nodes, by their order on each host. **Fix.** Only new nodes get ports, the lowest that are free on their host.

**Test.** `adding_nodes_changes_none_that_exists_and_reuses_no_name`.
