# N1641: a second restore lacked what the first had set aside

- **Found by:** a model tester of the operator's tools. The archive lacked slot 6 of 52, so `--force` restored to 5. Then a disk with slot 6 turned up.
- **Showed:** the second restore offered only that disk's last slot, 17, and printed no `LOST:`. Slots 18 to 52 lay whole in the archive, renamed.
- **Cause:** a survey read only what was in place. The same held for a disk that the first run had renamed, and for a run that failed halfway.
- **Fix:** a run notes each record's new name before the old one goes. Until a restored log is known to have served, those records and the inventories that its plan rested on are witnesses in the next survey (`earlier.rs`). A restore that never served is no rival of a history that would end at the same record, so the same command gives the same result again.
- **Not chosen:** reading every `.stranded-` object, which would bring back histories that were given up long ago as rivals. Taking the longer history unasked, since the first log may have served on disks that are lost.
- **Cost:** a repeated restore reads the headers twice, and each record that was set aside up to twice. It needs `--force` or `--to` again.
- **Second fix:** release 0.6.0 left no notes. If a plan that never served says that it set records aside, and there is no note, every stranded record after its end is a witness. One that was given up long ago can then be listed as a rival.
- **Tests:** `records_that_a_restore_set_aside_come_back_once_their_gap_is_filled`, `a_disk_that_a_restore_set_aside_still_counts_once_the_gap_is_filled`.
