# N111: an old log asked only its old placement's chain nodes

**Found by** a model tester of the operator's tools. The replaced holders answered "slot 0", and a fork became final with every node in reach.

**Cause.** The guard took the log's placement in place of the config's, though the log was the thing in doubt.

**Fix.** It asks every chain node of either, and waits for those that have shards in either. If one of those turns out to be empty, it waits for all.

**Test.** `an_old_log_also_asks_the_chain_nodes_that_its_placement_lacks`. **Cost.** A cold start waits for a drained node while a voter's config still gives it shards, which was [N151](N151-drained-node-stops-log.md).
