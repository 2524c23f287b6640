# N2044: under load, a log node with slow syncs was never ready

- **Found by:** a model tester of the log, in [N361's last fix](N361-ready-after-a-cut.md).
- **Showed:** with syncs of 1 s, `/ready` failed every time, so a rolling restart stalled at that node.
- **Cause:** an answer waited for the newest frames to be synced, and has only 0.8 s.
- **Fix:** a frame that has reached the node counts, since it no longer depends on the node that goes next. One that has not is still fetched and synced first.
- **Test:** `a_node_whose_syncs_are_slow_is_ready_under_load`.
