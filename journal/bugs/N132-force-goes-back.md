# N132: `restore --force` preferred a longer history that had been given up

**Found by** a model tester of `restore`. A chain node missed one restore, and was back for the next with more slots than the archive had. `--force` went on from its records, and undid every final slot since the first restore.

**Cause.** The rewrite of `restore` lets `--force` archive records after a gap, if some state starts there. Nothing tied those to the records before the gap.

**Fix.** Branches only rise within a history, and a restore takes a higher one. So no record is archived whose branch is below that of the nearest archived record before it.

**Test.** `force_never_goes_back_to_a_history_that_was_given_up` in `crates/cli/tests/cluster/restore.rs`.

A disk with a higher branch than the archive's is of the later history, and is rightly believed across a gap. [N144](N144-given-up-history-first.md) made this one rule for all that `restore` reads.
