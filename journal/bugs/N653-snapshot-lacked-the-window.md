# N653: a node that started from a fresh snapshot was ready without its windows

- **Found by:** two model testers, of clients and of the operator's tools.
- **Showed:** after every holder was emptied, state, proofs, traces and `export` within `state_slots` were refused.
- **Cause:** a snapshot was of the newest final slot, and a node has state and witnesses only from where it starts.
- **Fix:** a snapshot is of the first slot of its taker's read window, at most 16,384 slots back. The archived index lags as far, because the snapshot's record proves only the history up to its slot. Choosing an older snapshot at the rebuild was considered and not built: the first snapshot has none before it, and an older one needs records that may be damaged or moved off.
- **Test:** `a_node_that_starts_from_a_fresh_snapshot_has_its_windows`, which failed without it.
- **Cost:** a rebuild replays `state_slots` more records. With `state_slots` above 32, that many more slots of the index stay on the node's disk, and the first snapshot comes that much later.
- **Left:** a snapshot from 0.4.0, or from a node with fewer `state_slots`, gives a short window. `known_n653_…` shows the second.
