# N320 to N322: what testers of the deadline and the log's leader left open

**Found by** model testers of those fixes. None has a test, and no fix was tried. N320 came with a fix, which stays because the bugs that it closed were worse.

| Id | What happened | Cause | To try |
|---|---|---|---|
| N320 | A queue of 2,500 cold calls from one account was refused after its hashes, at 7 s. | Free offers end 6 s after a send came, though the queue moves. | Count from the last that executed. |
| N321 | A handover to a voter 130 ms away never succeeded, though gateways reached only that one. | A near voter seems to stand before the heir has its votes. | Hold the others' elections back. |
| N322 | All nodes were ready though nobody could call a chain node, or two followers could not reach each other. | Readiness looks only at a node's own link to the leader. | Have the leader call back, and ask voters about their peers. |
