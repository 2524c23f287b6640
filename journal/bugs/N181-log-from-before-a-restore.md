# N181: `restore` put back a voter's log from before an earlier restore

**Found by** a model tester of the fixes to `restore`. One voter's disk was from before an earlier restore, on the same history. Every machine said to start as usual, a voter then
stopped because the logs were not all from one restore, and more runs changed nothing.

**Cause.** A log was judged only by its newest final record, never by the restore that it began at. The fix for [N144](N144-given-up-history-first.md) made that worse, by putting back a log that an early run had replaced.

**Fix.** The notice of a voter that is not behind has its log's id. A log with another id is set aside, on that voter's machine too, and is never put back. If two logs are level, the one on the later branch stays.

**Test.** `a_log_from_before_an_earlier_restore_is_set_aside_and_never_put_back` in `crates/cli/tests/cluster/restore.rs`.

**Cost.** `restore` reads a replaced log before it puts that back.
