# N649: moving the first records away left nothing to restore from

- **Found by:** a model tester of the operator's tools.
- **Showed:** 700 slots after records 1 to 20 were moved away, quiet chains with 20 MB of state had no snapshot, and `restore --force` failed.
- **Cause:** with no usable snapshot, `is_due` priced a replay from genesis, even when that was impossible. For 50 GB it would wait about a year.
- **Fix:** a snapshot is due unless the archive confirms the first record that a replay needs. An error counts as no confirmation, since a record in cold storage gives one for good. The check follows each run of the index, so it can take 256 slots. The manual now says which records a restore needs.
- **Test:** `a_quiet_shard_gets_a_snapshot_once_the_first_records_are_moved_off`, which failed without it.
- **Cost:** a passing error can cause a needless snapshot, and two holders may each take one.
