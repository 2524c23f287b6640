# N15: `restore` replaced intact logs just after a reorg

**Found by** a model tester of backup and restore. After a reorg of every unfinal slot, `restore` with no `--force` replaced three
intact logs, and gave up the receipts that they owed.

**Cause.** It took a voter for unused if nothing was sealed past the final slot.

**Fix.** A log is unused only if no builder has had an epoch, or it is exactly as a restore left it. That is checked before anything is written.

**Test.** `intact_logs_are_left_alone_just_after_a_reorg` in `crates/cli/tests/cluster/restore.rs`. **Cost:** none.
