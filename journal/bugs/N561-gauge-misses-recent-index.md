# N561: the upgrade's gauge reached 0 too early

- **Found by:** a model tester of backup and restore.
- **Showed:** lookups failed for up to 7 s more.
- **Cause:** it counted only the archived index.
- **Fix:** it adds the slots that the recent index lacks.
- **Test:** `the_gauge_counts_what_the_recent_index_has_yet_to_rebuild`.
- **Cost and limits:** none.
