# N643: a new disk during a shard move lacked the state window

- **Found by:** a model tester of clients' records.
- **Showed:** the node was ready with 2 of its 32 slots. With the other holder stopped, an old read got the definite -32000.
- **Cause:** a source was asked to pin a shard that it had only just gained. The whole pin failed, and each failure made the copy start later.
- **Fix:** a source pins only the shards that it holds at that slot. A reader says that state is gone only if no copy was out of reach. The first cause was read from the code, and the test bore it out.
- **Test:** `a_new_disk_gets_the_whole_read_window_though_a_source_has_just_gained_shards`, which failed without it.
- **Cost:** while a holder is down, state that is gone can give -32002.
