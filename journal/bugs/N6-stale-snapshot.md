# N6: a snapshot of a given-up history was used

**Found by** a model tester of restore. After a restore and a rebuild from the archive, 60 final payments were `dropped` or gave errors.

**Cause.** A snapshot was checked by its root alone. The same transactions, sent again, give the same root in other slots, so its index was adopted and named the lost slots.

**Fix.** The name has the hash of the slot's record, and `snapshot::newest` compares it with the log's, both to start from one and to decide whether another is due. The contents are unchanged. An old name has no record. It counts if the log's record for that slot is on a branch below 2²⁴, since then no restore came before it.

**Rejected.** A record inside the snapshot: postcard would need two layouts, and `restore` would have to read each one to choose.

**Left.** A store that took a stale index under 0.2.0 keeps it, and so do its copies.

**Tests.** `a_snapshot_of_another_history_is_passed_over_and_one_that_names_none_is_used`. A cluster that 0.2.0 restored takes one new snapshot of each shard.
