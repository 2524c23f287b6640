# N1640: a restore that failed and was run again listed no void transaction

- **Found by:** a model tester of the operator's tools, with a voter's volume that was not mounted.
- **Showed:** 15 receipts were void. Neither run wrote the list or said so.
- **Cause:** the list was written after the disks. The second run began from the first one's ledger, which has no gap.
- **Fix:** the list is written before any disk, and a run that fails prints its `LOST:` lines. A plan that follows one whose log never served takes over its gap, and finds its losses again from [the same evidence](N1641-second-restore-forgets-what-was-set-aside.md). The earlier list is renamed, so that only one holds.
- **Cost:** none.
- **Test:** `a_restore_that_fails_while_it_writes_lists_what_is_void_and_so_does_the_next`.
