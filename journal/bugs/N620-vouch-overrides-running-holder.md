# N620: a vouch gave up final slots that a running chain node had

**Found by** a model tester of the operator's tools. Shards had moved to added nodes, and the voters started from backups. `status` suggested a vouch, which took the final slot from 117 to 10. The holders then stopped, and advised emptying the last copy.

**Cause.** Only a listed holder's final slot stopped the voters. Another node's was worded as a seal, and a vouch overrode it.

**Fix.** A later final slot stops voters in doubt, whether they asked for it or were told, unless the log has retired that node. That includes a listed node that they cannot call. A chain node of another history now says to keep its data.

**Test.** `voters_from_backups_wait_for_the_nodes_that_shards_have_moved_to` had expected that vouch to succeed. It now expects every voter to stop, and vouches once the new holders are out of reach.

**Cost.** After a full stop, a stray chain node of a longer history that was given up stops the voters until its data is moved aside.
