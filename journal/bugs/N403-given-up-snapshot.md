# N403: `restore` went back to a given-up history that had a snapshot (fixed in part)

**Closed** by [named histories](../histories.md).

**Found by** a model tester of the operator's tools. A network was restored from a backup of its archive. The lost archive, which was longer, turned up, and the files that the live one lacked were copied in.
With every disk lost, `restore` took the longer history and printed no `LOST:`. All 99 final payments since the first restore were gone.

**Cause.** Records are read from the snapshot on, and the break was before it. Only disks told where a branch begins.

**Fix.** Each restore leaves its slot in `salvage/restores/`. A later one reads the record after that slot, and its branch supersedes the given-up records.

**Left.** An earlier release left no such note, and an operator can remove it. `known_n403_…` shows that. Only reading every header would find the break then,
which for a year's history means millions of requests on each machine while the network is down. That was not tried.

**Test.** `a_snapshot_does_not_bring_back_a_history_that_was_given_up`, which failed without the fix.

**Cost.** One small object and one more read for each restore. Earlier releases ignore it.
