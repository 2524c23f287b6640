# N295: a chain or log node that was cut off or far behind stayed ready

**What was left is closed** by [named conditions](../health.md), and by the last paragraph here.

**Found by** two model testers, of the core and of the operator's tools. After 40 s every node was ready. Taking the next one away on that word, as the manual says, stopped the network.

**Cause.** Both roles judged readiness only at their start.

**Fix.** Every second such a node asks the log's leader where the log is, and waits to get there: a voter to its index, and a chain node to its final slot. If that takes over 10 s, it is not ready until it succeeds again.

**Left.** [N361](N361-ready-after-a-cut.md) closed the case of a log node that returns. A gateway that refuses sends as `gateway_behind` stays ready.

**Tests.** `a_voter_is_not_ready_while_it_is_cut_off_…` and `a_node_is_not_ready_while_it_is_cut_off_from_the_log`. The second fails without the fix. The first does not, since N361's fix now covers that cut too. The core tester's script now passes for both roles.

**Cost.** One request a second from each such node. While the log has no leader for over 10 s, none of them is ready.

**Lag while finality stands still.** A chain node must now also have applied the slot before the newest sealed one. The newest may be waiting for its turn to be fetched. `a_node_that_applies_nothing_is_not_ready_though_finality_stands_still` shows it.
