# N183: after `restore --force`, old blocks came from a history that was given up

**Found by** a model tester of the fixes to `restore`. Over 256 slots after a restore, the log and the archive were lost, and one chain disk of the earlier history was in place.
Its records filled the archive up to a gap, and gateways gave their blocks, receipts and logs as final.

**Cause.** A slot names only 256 ancestors, so nothing showed that those records were given up. Records before a gap were kept unless something did.

**Fix.** If a disk's history ends in a gap, and the next record is on a later branch and too far on to name it, the records up to there cannot be trusted. `restore` says so, and `--force` renames them.

**Test.** `records_that_were_given_up_are_not_kept_before_a_long_gap` in `crates/cli/tests/cluster/restore.rs`.

**Cost.** Nothing shows where the histories part, so true records before such a gap are renamed too, even if only a reorg changed the branch.
