# N514: a forced restore undid a pause and a change of fees

- **Found by:** a model tester of backup and restore.
- **Showed:** sends executed, and paid the old recipient.
- **Cause:** settings came only from ledgers that fit the kept records.
- **Fix:** they come from every ledger and header of the history, up to and past its tip, and are printed.
- **Test:** `a_restore_that_gives_up_final_slots_keeps_their_pause_and_fees`.
- **Cost and limits:** another history's settings are not taken, since versions do not order two histories. Settings that no disk or record has are lost.
