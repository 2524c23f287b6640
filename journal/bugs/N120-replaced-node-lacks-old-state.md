# N120: a replaced chain node was ready without old state

**Found by** a model tester of the log's fixes. Replacing both holders in turn by `/ready` loses the window of `state_slots`, so reads in it fail.

**Cause.** A copy starts at the newest final slot, and readiness does not wait for the window.

**Fix.** An empty node that readers already ask copies the oldest slot of its window that a source has, and replays from there. If that slot leaves the source's window before it is pinned, it aims a few slots further in.
Waiting for the window to fill, as `shards` does, would keep a node unready for over an hour at 4,096 slots, and for good while finality stands.

**Test.** `a_replaced_chain_node_is_ready_only_with_its_old_state` in `crates/cli/tests/cluster/shards.rs`.

**Cost.** Such a node replays `state_slots` records more before it is ready, from the log or its archive. A copy has no state for slot 0, which has no verified roots.
