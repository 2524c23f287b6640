# N6: a snapshot of a given-up history was used

**Found by** a model tester of restore. After a restore and a rebuild from the archive, 60 final payments were `dropped` or gave errors.

**Cause.** A snapshot was checked by its root alone. The same transactions, sent again, give the same root in other slots, so its index was adopted and named the lost slots.

**Fix.** The name has the hash of the slot's record, and `snapshot::newest` compares it with the log's, both to start from one and to decide whether another is due. The contents are unchanged. An old name has no record. It counts if the log's record for that slot is on a branch below 2²⁴, since then no restore came before it.

**Rejected.** A record inside the snapshot: postcard would need two layouts, and `restore` would have to read each one to choose.

**A store that took a stale index under 0.2.0** kept it, and so did its copies. No chunk shows its history, so a stale manifest cannot be told from a sound one. But it can be stale only if 0.2.0 wrote it, and its last slot is on a restored branch.
This release marks the manifests that it writes. A node rebuilds an unmarked one of that kind from the records, and until then does not answer from it. A copy [takes the doubt with it](N211-doubted-index-blocks-a-copy.md).
Serving from it meanwhile was rejected, since those are the wrong answers. The cost falls on networks that 0.2.0 restored: lookups by hash fail for one reading of all records, and for good if some were moved off.

**Tests.** `a_snapshot_of_another_history_is_passed_over_and_one_that_names_none_is_used`, and `an_earlier_releases_index_is_rebuilt_before_it_answers_only_if_it_reaches_past_a_restore`. A cluster that 0.2.0 restored takes one new snapshot of each shard.
