# N58: `shards replace` waited for finality, which waited for it

**Found by** a model tester of shards, with both copies of one shard dead.

**Cause.** The wait for a full read window was waived only for the shard that had no live copy, not for the dead node's others.

**Fix.** It is waived for all while any shard has no live copy.

**Tests.** `a_change_does_not_wait_for_finality_that_waits_for_it`. The new holder then starts with a short window of old state.
