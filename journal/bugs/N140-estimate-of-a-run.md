# N140: an estimate calls a valid `run` reverted (open)

**Found by** a model tester of the gateway's fixes. It shows when the run leaves 1.5 fees, or spends what an earlier leg earned.

**Cause.** Not traced. It is what N96's fix left.

No fix has been tried.
