# N575: reads failed once the last of the first voters stopped

**Found by** a model tester who followed public reports. The gateways stayed ready.

**Cause.** Each client of the log had its own list of voters, and refreshed it only in a search for a leader. An idle one knew only the founders.

**Fix.** All clients in a process share its [roster](../roster.md), which the node keeps up to date.

**Test.** `reads_revocations_and_emptied_nodes_outlast_the_first_voters`.

**Cost:** only [the roster's](../roster.md#cost). Not timed.
