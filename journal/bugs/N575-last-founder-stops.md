# N575: reads failed once the last of the first voters stopped

**Found by** a model tester who followed public reports. The gateways stayed ready.

**Cause.** Each client of the log had its own list of voters, and refreshed it only in a search for a leader. An idle one knew only the founders.

**Fix.** All clients in a process share its [roster](../roster.md), which the node keeps up to date.

**Test.** `reads_revocations_and_emptied_nodes_outlast_the_first_voters`.

**Cost:** only [the roster's](../roster.md#cost). Not timed.

**Without the fix.** That test does not show this bug. On 0.4.0 it failed only while waiting for an emptied chain node, which is [N576](N576-emptied-node-never-finds-the-log.md). So `reads_go_on_when_the_last_founder_stops_while_it_leads` was added. On 0.4.0 it failed because a gateway never read a balance again. Both pass if each client merely has its own list of voters, since a search also asks the roster's other log nodes.
