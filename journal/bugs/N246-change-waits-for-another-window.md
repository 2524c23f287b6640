# N246: a change of shards waited for more state than the node kept

**Found by** a model tester of the operator's tools. With a node's `state_slots` lower than in the operator's copy of the config, `shards` waited for ever for it to fill its read window.
The tester also saw `shards finish` print "done" after a restore had discarded the change.

**Cause.** The command took the window from its own config. And `finish` did not tell a change that it had ended from none at all.

**Fix.** Each node reports its own window. With no change under way, `finish` says so. It still writes the config and exits 0, since the command that was cut short may have lacked only that.

**Test.** `a_change_goes_by_each_nodes_own_state_slots_…`. The unit tests of the wait now give the window in the node's answer, with the same limits.

**Cost.** One more field in `shard.holding`.
