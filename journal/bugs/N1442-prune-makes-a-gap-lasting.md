# N1442: `prune` made a gap in the exports permanent

- **Found by:** a model tester of the operator's tools.
- **Showed as:** while the publishers were down, `prune` deleted the last snapshot from before the gap. Old records had been deleted by the manual's rule, so the gap could never be filled.
- **Cause:** `prune` knew no reader but restores and escapes, and the manual had operators work the rule out from snapshots' names (V15).
- **Fix:** [holds](../deleting.md). Publishers record the slot through which the exports are whole. `prune` treats a restore, an escape and each hold alike, and prints the oldest record that each needs.
- **Cost:** up to two more snapshots of each shard for each bucket, and an object an hour.
- **Tests:** `pruning_obeys_each_readers_latest_hold_and_names_the_records_that_it_needs`, and `a_slot_from_before_every_snapshot_keeps_the_oldest_and_every_record`.
