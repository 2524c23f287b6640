# N510: a replaced lone archive never got a snapshot

- **Found by:** a model tester of backup and restore.
- **Showed:** 600 slots after the replacement nothing could be restored from it.
- **Cause:** a shard whose index named a lost chunk got no new run until its rebuild ended, and only a new run led to a snapshot. That rebuild needed the lost records. The node also deleted its cached chunks of such a shard, which were the last copies.
- **Fix:** such a shard keeps its cache, and gets runs and snapshots. Merges leave out the run that cannot be read. Before a snapshot, the node uploads the chunks that only it has. A snapshot whose records are gone no longer puts off the next, and one that fails is tried again. A lookup that finds its transaction ignores a failure of another run.
- **Test:** `snapshots_and_lookups_of_new_transactions_go_on_though_the_old_index_is_lost_for_good`.
- **Cost and limits:** one small read for each chunk before a snapshot.
- **Second fix,** since lookups of unknown hashes still failed for good: with a lone archive, a node keeps a Bloom filter of each chunk. Dropping the lost rows would have answered `null` for final transactions. Its pages have checksums, so a lookup reads 4 KiB, and damage only brings the doubt back. A library's filter would be read and checked whole.
- **Test:** `once_the_archive_is_lost_only_the_hashes_that_it_had_are_in_doubt`.
- **Cost and limits of that:** 3 bytes a row, beside the archive's 23. A node that gets a shard after the loss asks the shard's other copies for the filters of lost chunks. It has none if it starts from a snapshot with every copy gone, or if the others' runs differ.
- **Left:** `known_n510_…` shows the start from a snapshot. The filters would have to be in the archive, as a new kind of object that `prune` knows.
