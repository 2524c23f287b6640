# N512: a second restore ignored a disk that came back

- **Found by:** a model tester of backup and restore.
- **Showed:** it gathered the disk, exited 0 and redid none of its 20 receipts.
- **Cause:** the first restore's branch outranked the real log, though it had never served.
- **Fix:** if a disk was missed, and nothing shows that the last restore served, `Fork::sequel` also works the outcome out without that restore. It takes the one that has all the other's transactions, and refuses if neither has.
- **Test:** `a_restore_whose_log_never_served_makes_way_for_disks_that_turn_up`.
- **Cost and limits:** always ignoring a restore that never served was rejected: its ledger may be the only trace of a newer disk.
