# N35: a move dropped the state that `state_slots` promises

**Found by** a model tester of shards. Reads 70 slots back failed with 128 configured.

**Cause.** The command and a split both waited for the constant 32.

**Fix.** Both use the node's `state_slots`.

**Rejected for now.** Copying at the oldest readable slot and replaying, which would not wait. That slot moves while it is being pinned, and may be from before a split.

**Tests.** `a_change_waits_for_all_the_state_that_nodes_are_set_to_keep`. A move takes `state_slots` slots.
