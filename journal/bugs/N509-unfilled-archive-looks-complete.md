# N509: an unfilled archive looked complete

- **Found by:** a model tester of backup and restore.
- **Showed:** every voter gave the manual's sign while an added archive lacked 560 of 590 records, or most state.
- **Cause:** a pass covered only archived records, in the archives that answered. It was counted before its finds were mended, and other objects had no sign.
- **Fix:** a pass counts only if it had every archive throughout, went on to what was final at its start, has nothing left to mend, and is paired with a faultless pass over the other objects.
- **Test:** `no_scrub_pass_counts_while_an_archive_is_away_or_lacks_an_object`.
- **Cost and limits:** the counter stands still while any record cannot be mended.
