# N321, N322: what testers of the log's leader left open

**N322 is closed** by [named conditions](../health.md).

**Found by** model testers of its fixes. No fix was tried for N322.

| Id | What happened | Cause | To try |
|---|---|---|---|
| N321 | A handover to a voter 130 ms away never succeeded, though gateways reached only that one. | A near voter seems to stand before the heir has its votes. | [Fixed](N321-distant-heir.md). |
| N322 | All nodes were ready though nobody could call a chain node, or two followers could not reach each other. | Readiness looks only at a node's own link to the leader. | Have the leader call back, and ask voters about their peers. `known_n322_…` shows it. |
