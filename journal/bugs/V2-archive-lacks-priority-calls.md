# V2: a restore from the archive alone forgot the priority calls

- **Found by:** a model's review of the known limits.
- **Showed:** after such a restore, cancels were shed like any send.
- **Cause:** only the log's ledger had the list.
- **Fix:** the leader copies each list to `salvage/priorities/`, with its history. A restore takes the newest of the history that it keeps, from there or from a ledger.
- **Second fix:** the log's status says whether the leader has copied the list, and `params set` succeeds only then. With an archive down it exits 1, though the list holds.
- **Left:** if a lone archive's copy is damaged and every voter's disk is lost, the list before it counts.
- **Cost:** one small object for each change and each history.
- **Test:** `the_archive_alone_has_the_priority_calls_of_the_newest_history`.
