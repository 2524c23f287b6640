# Stopping a node without a pause

## The problem
SIGTERM was a crash. A standby waited out 400 ms of silence, the log held an election, and a gateway's pending sends were lost.

## The design
A request to hand over, for each job, would have been a second protocol beside the [health model's](health.md). Instead a node that is stopping reports one more unmet need, and any fit rival beats it. It serves during the contest's patience, so that costs clients nothing. In one run the builder was relieved 0.73 s after the signal, and gateways were forwarding to its heir 4 ms later. The log had no leader for 2 ms. Neither had load by then.

A gateway cannot hand a connection over. It stops being ready, serves for 2 s, and then gives new sends code 5, which is definite, so they can go elsewhere at once.

## The first runs
The aim is a rolling restart at 40,000 tx/s with no refusal and no wait over 200 ms. These runs did not show it. Each had 16 cores of a machine that was also compiling, and was over 200 ms before its first restart.

| Run | Load average | Final tx/s | Refused | Longest gap in receipts | Violations |
|---|---|---|---|---|---|
| 40,000 tx/s, 2 million users | About 170 | 30,582 | 423,088 | 159 ms | 0 |
| 15,000, 200,000 users | 130 | 8,946 | 210,131 | 170 ms | 0 |
| 40,000, 200,000 users | 70 to 110 | 2,582 | 1,389,554 | 647 ms | 13,801, all of time limits |
| The same | 70 | 34,059 | 234,045 | 95 ms | 0 |

In all four, the load ended before the builder's turn. In the last, 172,477 refusals were for `verification`, and refusals returned while chain nodes restarted, which took 4 to 6 s each. So their catching up is the first suspect. The second is a standby that takes over with a cold engine.

A later run at 15,000 tx/s met a quieter machine, and restarted every node under load. Its longest wait was 154 ms, at the builder's handover, and its longest gap 26 ms. But 798 sends were refused for `gateway_behind` just after a gateway restarted.

At 1,000 tx/s, `always-on.toml` restarted all 16 nodes with no refusal, and a p99 under 100 ms in both windows. The whole run had no violation. Its slowest first receipt, after the lost zone, took 870 ms.

## At 40,000 tx/s on a quiet machine
These had 32 cores, 500,000 users, Uniswap's bytecode and fresh seeds. Each lost a zone, and then restarted all 14 nodes. None had a violation.

| Three runs each | Refused, all for `gateway_behind` | p99 in the second of the builder's handover |
|---|---|---|
| Before | 2,963; 0; 1,842 | 101, 117, 87 ms |
| Code 5 until the gateway has caught up | 0; 12,120; 12,939 | 355, 352, 122 ms |

Chain nodes were the wrong suspect: their restarts refused nothing, and no second of them had a p99 over 100 ms.

Code 5 alone did not help. The gateway's windows took its first backlog for overload while nothing was in flight, so they opened at one place. That backlog no longer counts. With that, three restarts of a gateway at 10,000 tx/s refused nothing.

The slower handovers came with a [longer shunning of log nodes](stalls-of-verification.md), which a standby's replay can set off. That is now limited to bulk reads.

## Removal
A leader that `voters remove` names reports the same unmet need as one that is stopping, which replaced a handover of its own. It takes about a second longer. `remove` asks a node to drain before it revokes its key.
