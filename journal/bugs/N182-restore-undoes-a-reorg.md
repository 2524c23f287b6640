# N182: `restore` brought back slots that a reorg had dropped, and skipped the redo

**Found by** a model tester of the fixes to `restore`. A node was down from before a reorg, and the log stopped before the new branch's first seal. After `restore --replace-log`, a revoked
transaction was final in its old slot, and the competing one and the open slot's were unknown.

**Cause.** Any whole record on top of its parent counted as sealed. No ledger had the last of those, so none could say what to redo.

**Fix.** The sealed records end where the latest ledger that has the parent lacks the child, if that ledger is on a later branch than all of them. Its redo then applies.

**Test.** `slots_that_a_reorg_dropped_stay_dropped_though_a_disk_missed_it` in `crates/cli/tests/cluster/restore.rs`.

**Limit.** If the only ledger left ends with a reorg that was never committed, that reorg takes effect, and slots that were sealed after it are lost with the other voters ([K1](K1-restore-drops-final-slots.md)). Final slots are not judged this way.
