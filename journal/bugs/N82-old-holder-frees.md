# N82: an old holder freed a shard on the word of a stale copy

**Found by** a model tester of recovery. The only current live copy was deleted.

**Cause.** Any one holder's claim to have the shard was enough, whatever its slot.

**Fix.** Every holder must confirm it, at a slot no older than the old holder's own.

**Tests.** `a_node_keeps_a_shard_whose_new_holder_is_behind_it`. The disk is not freed while any holder is down.
