# N391: a cancelled split kept its nodes from taking new shards

**Found by** a model tester of the core. Both holders of other chains died during a split. After `cancel`, `drain` of the dead nodes and finality waited for each other until the heirs were restarted.

**Cause.** A job that cuts tablets finer waits for a read window of final slots. It never looked at the placement again, and a node runs one job at a time.

**Fix.** The wait also wakes on a new placement. It ends if readers now ask for the parts, and gives the job up if the node's duties have changed. The node then sweeps the new tables away.

**Tests.** `a_split_that_is_called_off_keeps_no_new_shard_waiting_for_finality`.
