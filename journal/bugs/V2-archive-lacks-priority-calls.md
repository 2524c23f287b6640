# V2: a restore from the archive alone forgot the priority calls

- **Found by:** a model's review of the known limits.
- **Showed:** after such a restore, cancels were shed like any send.
- **Cause:** only the log's ledger had the list.
- **Fix:** the leader copies each list to `salvage/priorities/`, with its history. A restore takes the newest of the history that it keeps, from there or from a ledger.
- **Left:** a list that was set in the last moment, or while an archive was down, is lost with every voter's disk. So is a damaged copy, and then the one before it counts.
- **Cost:** one small object for each change and each history.
- **Test:** `the_archive_alone_has_the_priority_calls_of_the_newest_history`.
