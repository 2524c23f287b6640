# Stopping a node without a pause

## The problem
SIGTERM was a crash. A standby waited out 400 ms of silence, the log held an election, and a gateway's pending sends were lost.

## The design
A request to hand over, for each job, would have been a second protocol beside the [health model's](health.md). Instead a node that is stopping reports one more unmet need, and any fit rival beats it. It serves during the contest's patience, so that costs clients nothing. In one run the builder was relieved 0.73 s after the signal, and gateways were forwarding to its heir 4 ms later. The log had no leader for 2 ms. Neither had load by then.

A gateway cannot hand a connection over. It stops being ready, serves for 2 s, and then gives new sends code 5, which is definite, so they can go elsewhere at once.

## What was measured
The aim is a rolling restart at 40,000 tx/s with no refusal and no wait over 200 ms. **That has not been shown.** Each of these runs had 16 cores of a machine that was also compiling, and was over 200 ms before its first restart.

| Run | Load average | Final tx/s | Refused | Longest gap in receipts | Violations |
|---|---|---|---|---|---|
| 40,000 tx/s, 2 million users | About 170 | 30,582 | 423,088 | 159 ms | 0 |
| 15,000, 200,000 users | 130 | 8,946 | 210,131 | 170 ms | 0 |
| 40,000, 200,000 users | 70 to 110 | 2,582 | 1,389,554 | 647 ms | 13,801, all of time limits |
| The same | 70 | 34,059 | 234,045 | 95 ms | 0 |

In all four, the load ended before the builder's turn. In the last, 172,477 refusals were for `verification`, and refusals returned while chain nodes restarted, which took 4 to 6 s each. So their catching up is the first suspect. The second is a standby that takes over with a cold engine.

A later run at 15,000 tx/s met a quieter machine, and restarted every node under load. Its longest wait was 154 ms, at the builder's handover, and its longest gap 26 ms. But 798 sends were refused for `gateway_behind` just after a gateway restarted. One that is still catching up should probably give code 5 instead.

At 1,000 tx/s, `always-on.toml` restarted all 16 nodes with no refusal, and a p99 under 100 ms in both windows. The whole run had no violation. Its slowest first receipt, after the lost zone, took 870 ms.
