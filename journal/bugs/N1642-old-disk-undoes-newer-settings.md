# N1642 and N1643: a restore took the wrong settings and priority calls

- **Found by:** a model tester of the operator's tools.
- **Showed:** a voter's disk that had missed a restore undid a later pause and fee recipient at the next one. A restore that gave up a final slot dropped the priority calls, though a voter had them.
- **Cause:** the highest count of changes won, but a restore or a vouch can set that count back. And priority calls and the allowance for jumps in time came from the ledgers that fit the last kept slot, not the history's newest.
- **Fix:** `settings.rs` finds where the newest history that has served began, and compares counts only from there on. All three come from the ledgers of the history's newest slot. The calls are printed.
- **Not chosen:** ordering by branch and then by count. A reorg's redo names old settings on a later branch, and so does a restored log's first slot.
- **Cost:** none.
- **Tests:** `a_disk_that_missed_a_restore_undoes_no_later_setting`, `a_restore_that_gives_up_final_slots_keeps_their_pause_and_fees`, `a_restore_or_a_vouch_begins_a_count_and_a_reorg_does_not`.
