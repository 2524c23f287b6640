# N59: a holder with a disk from before a split waited for finality

**Found by** a model tester of shards, on busy cores.

**Cause.** New tablets replaced the node's own only after a read window of final slots, even if finality needed them.

**Fix.** They do not wait if readers already ask the node for them.

**Tests.** `a_node_that_missed_a_split_takes_the_parts_into_use_with_no_new_final_slot`. That copy's window of old state starts again.
