# N144: with no archive, `restore --force` can bring back a given-up history (open)

**Found by** a model tester of the last fixes. A machine that missed an earlier restore runs first, and fills the folder. The current disk is then called another history, and `--force` undoes final payments.

**Cause.** Branches are compared only with records already gathered, and a claim names no branch.

No fix has been tried.
