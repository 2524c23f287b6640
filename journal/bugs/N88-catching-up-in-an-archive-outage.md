# N88: a chain node could not catch up while the archive was away

**Found by** a model tester of recovery. A chain node over four slots behind waited for the archive, though the log had the records. Finality stalled.

**Cause.** A voter sent every reader of an archived slot to the archive.

**Fix.** It answers from its own listing while it has one. The reader tries the log's frames, and then the archive.

**Test.** `what_the_log_still_holds_is_read_while_the_archive_is_away` in `crates/log/tests/cluster/archive.rs`.

**Cost.** One wasted round of calls for a slot whose listing has outlived its frames.
