# N131: a log leader that lost one shard's holders stayed

**Found by** a model tester of takeover's fixes. Finality stops for as long as the cut lasts.

**Cause.** The handover goes by role, so any one chain node that reaches the leader prevents it.

**Fix.** A voter's offer names the node that it hears. The leader also hands over if no holder of one of that node's shards has reached it for 2 s.

**Test.** `a_leader_hands_over_if_no_holder_of_some_shard_reaches_it`. **Cost.** If every voter is cut off from some shard, the lead moves every few seconds.
