# N619: two empty disks of three served beside one that a restore had left

**Found by** a model tester of the operator's tools. One voter had not run since a restore, and the others lost their mounts. All of about 210 receipts vanished, with no vouch.

**Cause.** The guard took an untouched restored disk as proof that the log had never served. So it skipped [N506](N506-no-builders-left-to-ask.md)'s check, and ignored the seals that chain nodes had seen. Backups of every voter from just after a restore passed in the same way.

**Fix.** A restore writes every voter's disk, so a quorum of empty ones waits unless the log is new. A restored log also waits if a chain node has seen a seal on its history's branch or a later one. Only a log that served after the restore can have made that.

**Test.** `a_disk_as_the_restore_left_it_does_not_show_that_the_log_never_served` tries each rule alone.

**Cost.** A restore that was applied to a minority of the voters waits for the rest, or for a vouch.

**Tests that changed.** Five of the log's tests restored one voter of three as their set-up, and now restore all. A sixth expected that voter to take two empty ones along, which is this bug. It now expects the wait, and vouches.
