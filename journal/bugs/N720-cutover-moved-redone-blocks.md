# N720: the cutover put the rest of a half-redone slot one block later

- **Found by:** a model tester, who killed 0.5.0 in a redo and ran `check` across the upgrade. No release has it.
- **Cause:** [the cutover](../cutover.md) sealed any open slot that had frames.
- **Fix:** from rules 4 on it opens a half-redone slot again.
- **Test:** `the_cutover_keeps_what_a_redo_has_done_and_what_it_owes_and_the_blocks_of_both`.
- **Cost:** that slot's receipts are revoked once more.
