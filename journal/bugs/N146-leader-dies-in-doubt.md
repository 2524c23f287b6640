# N146: the log waited if the old leader died during a cold start

**Found by** a model tester of the last fixes. Two healthy voters wait for it, or for `vouch`. N116's fix brought this in, and stays because that bug lost data.

**Cause.** It had one entry more, and nothing is replicated in a doubt.

**Fix.** Before its Raft starts, a voter in doubt copies the entries that continue its own log from the newest peer. That makes no term and drops no entry, and an empty disk stays empty, so N116 stays closed.

**Not chosen.** Going on without the entry: it may have been committed with a voter whose disk is old.

**Left.** The log still waits for a voter that dies before it has answered, as it must ([K22](K22-restart-beside-a-dead-voter.md)), or whose entries continue no other log.

**Test.** `a_cold_start_outlasts_the_old_leader_though_only_that_had_the_newest_entries`. **Cost.** One more sync in a cold start.
