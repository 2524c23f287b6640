# N510: a replaced lone archive never got a snapshot

- **Found by:** a model tester of backup and restore.
- **Showed:** 600 slots after the replacement nothing could be restored from it.
- **Cause:** a shard whose index named a lost chunk got no new run until its rebuild ended, and only a new run led to a snapshot. That rebuild needed the lost records. The node also deleted its cached chunks of such a shard, which were the last copies.
- **Fix:** such a shard keeps its cache, and gets runs and snapshots. Merges leave out the run that cannot be read. Before a snapshot, the node uploads the chunks that only it has. A snapshot whose records are gone no longer puts off the next, and one that fails is tried again. A lookup that finds its transaction ignores a failure of another run.
- **Test:** `snapshots_and_lookups_of_new_transactions_go_on_though_the_old_index_is_lost_for_good`.
- **Cost and limits:** one small read for each chunk before a snapshot. Lookups of unknown hashes still fail, for good. Dropping the lost rows would end that, but would answer `null` for final transactions.
