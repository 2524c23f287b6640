# N317 to N322: what testers of the deadline, the redo and the log's leader left open

**Found by** model testers of those fixes. None has a test, and no fix was tried. The first four came with the fixes, which stay because the bugs that they closed were worse.

| Id | What happened | Cause | To try |
|---|---|---|---|
| N317 | A call of over 600 ms that read a busy word was refused 16 times of 16. | Its reservation lapses 200 ms after its refusal, and the resend is advised after 1 s. | Keep the reservation until the run ends, and advise a resend then. |
| N318 | A new account's first send had no outcome for 13 s, as a stranger's authorization shared a revoked frame with its funding. | The survey's claim for a listed account matches nonce 0 in `may_include`. | Let an authority's claim match no nonce. |
| N319 | Payments to a delegated account were refused for 13 s while a revoked send of its own was owed. | Every written account with code counts as changed. | Compare its code with that at the fork. |
| N320 | A queue of 2,500 cold calls from one account was refused after its hashes, at 7 s. | Free offers end 6 s after a send came, though the queue moves. | Count from the last that executed. |
| N321 | A handover to a voter 130 ms away never succeeded, though gateways reached only that one. | A near voter seems to stand before the heir has its votes. | Hold the others' elections back. |
| N322 | All nodes were ready though nobody could call a chain node, or two followers could not reach each other. | Readiness looks only at a node's own link to the leader. | Have the leader call back, and ask voters about their peers. |
