# N508: the manual's clean-up broke later restores

- **Found by:** a model tester of backup and restore.
- **Showed:** with `salvage/pieces` removed, `restore` failed with any flag.
- **Cause:** it required every piece of the last plan.
- **Fix:** it does without those that are absent. One that is unreadable, or that this round gathered, still stops it.
- **Test:** `the_last_restores_pieces_may_be_removed_once_the_network_has_gone_on`.
- **Cost and limits:** pieces that are removed earlier than the manual allows are not missed.
- **Without the fix:** with every planned piece required, the test failed: `restore` exited 1, and named a missing piece.
