# N28: a cancelled drain said that it was done

**Found by** a model tester of shards. The node still had the only copy.

**Cause.** The command took any settled placement for its own.

**Fix.** It remembers the placement that it began, drives only that version, and fails unless the outcome has the same shards.

**Tests.** `a_drain_that_is_called_off_fails`. No cost.
