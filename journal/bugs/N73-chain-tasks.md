# N73: a chain node's task could die unseen

**Found by** a model reviewer of the design, by reading. With the task that follows the placement dead, a node would keep its old shards and say ready.

**Fix.** [The node's alarm](N73-gateway-tasks.md) guards the log client's tasks, and now the one that frees pinned slots. The ledger, the keeper, disk jobs and checkpoints were already awaited.
A panic hook for the whole process was tried, and dropped: one request that panics its handler would then stop every copy in turn.

**Test.** The alarm's own. No input is known that makes one of these tasks panic. **Cost.** None.
