# N29: a chain node was ready while it lacked a shard

**Found by** a model tester of shards. A rolling restart went on to the other holder, and finality stopped.

**Cause.** The follower set the flag for the shards on disk, and the keeper set it only for an empty store.

**Fix.** One task sets it, from the log's placement, the published store and the follower. Shards that are only on their way in a move do not count, since readers do not ask for them.

**Left.** A new copy is ready before it has `state_slots` of old state.

**Tests.** `a_node_is_not_ready_while_it_lacks_a_shard_that_readers_ask_it_for`. No cost.
