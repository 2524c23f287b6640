# N144: with no archive, `restore --force` could bring back a given-up history

**Found by** a model tester of the last fixes. A machine that missed an earlier restore ran first, and filled the folder. The current disk was then called another history, and `--force` undid final payments.

**Cause.** Branches were compared only with records already gathered, and claims and notices named no history. By reading, a model reviewer found three more of the kind: a stale voter's notice was
believed by its slot alone, claims outlived the restore that gave them up, and a log that an early run had renamed stayed renamed.

**Fix.** Claims, notices and headers all carry their slot's `SlotEnv`, and one rule in `restore/lineage.rs` judges them. A final slot supersedes one on a lower branch that is no older, or that its
ancestors' hashes do not name. Each run leaves the first final slot of every branch on its disks. What those supersede counts for nothing, and archived records of it are set aside. In a real archive that needs `--force`.
A restored log names the folder that it replaced, so that a later run can put it back.

| Option | Outcome |
|---|---|
| The branch alone in each claim | Cannot tell an ancestor from a given-up slot that is older than the other's newest. |
| A voter's open branch as evidence | Its reorg may never have been committed, so true final slots could be dropped. |
| Deleting claims after `--force` | Another machine's second run would not learn of the loss. |

**Tests,** in `crates/cli/tests/cluster/restore.rs`: `with_no_archive_a_machine_that_missed_a_restore_does_not_undo_it_by_running_first` and `a_log_that_was_replaced_too_early_is_put_back`.

**Cost.** `restore` reads every header on each disk once more.

**Limit.** The order of two histories rests on the clock at each restore. So a disk of the earlier one is renamed only with `--force`, or beside a voter of the later one that can go on.
