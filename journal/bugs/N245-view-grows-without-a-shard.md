# N245: a node that reached no holder of some shard grew without bound

**Found by** a model tester of the core. At 6,000 transactions a second, a standby and a full gateway that were cut off from the chain nodes each grew by 1.3 MiB a second.

**Cause.** A view keeps every write since its horizon. Only a poll that reached every shard moved the horizon, while finality went on.

**Fix.** Finality moves it too, so it is never more than 32 slots behind. That is safe at any distance: a view asks only for slots from its horizon on, and takes no older answer.

**Not changed.** Such a node stays ready. It cannot tell its own cut from a shard that is down for all, and then a load balancer would drop every gateway, for every chain.

**Test.** `a_view_that_hears_from_no_shard_lets_old_writes_go`.

**Cost.** A node that reaches only copies over 32 slots behind the final one reads no cold key from them until they catch up. A cut-off node may evict old writes, which it could serve before.
