# N548: a damaged or copied follower was ready with wrong answers

**Found by** model testers of assumptions and of history.

**How it showed.** After one changed byte in a journal, or a copy of a running follower, it gave old balances and `null` receipts for final slots.

**Cause.** Only one of its four databases was checked at a start. The database cuts a journal where it does not decode, with no error.

**Fix.** Each slot's batch puts a mark, the record's hash, in each table. A start scans them all. A slot that lacks one is audited against its record, and is then marked or refused. That also covers stores that 0.4.0 wrote, damaged or not. 0.4.0 never reads the marks, so the store keeps version 1. Each table's list of files is now checked too, as on chain nodes.

| Option | Why it lost |
|---|---|
| The newest slot, once in each database | It misses a cut in an older journal, and tables are flushed apart. |
| Audit every slot at every start | It decodes the whole history. |
| Heal by fetching the slot again | Subtrees' past roots would need a rebuild of their own. Refusing is as safe. |

**Tests.** "refuses a copy with one database that is older than its state" in `follow.test.mjs`, and `a_store_with_no_marks_is_audited_and_then_marked`.

**Cost.** Six small rows for each slot, and an empty slot now syncs all four databases. The first start on a store of 0.4.0 decodes every block once.

**Without the fix.** With no check at the start, the first test failed because the mixed copy became ready. With `check_whole` doing nothing, the second found no marks.
