# Refusals below capacity, and a frame's timeline

On [separate machines](slow-machines.md), 40,000 to 50,000 tx/s did not hold the conditions, though the builder could do 120,000. We added a log line for each frame at
each hop (not kept), steered every clock to the builder's, and read the traces. All runs were on one set: 8-core builders, four gateways and two verifiers, six 3-core log nodes,
three 4-core chain nodes, and two or three generators. Hosts withheld up to 25% of one machine or another, and we swapped two out halfway. Each figure is one run, and none was checked.

## What refused work

| Symptom | Cause | Change | After |
|---|---|---|---|
| A "stall" that refused about 1,000 sends, in second 62 of a run at 70,000 | There was no stall. One frame took 10 ms, so the engine throttled the hot pool. Its line's quota fell to what one turn had taken, its wait was put at 596 ms with 188 waiting, and the windows stayed limited for half a second | A quota falls by halves and grows fourfold. A wait is capped by the line's recent service, and at seven times the age of its backlog (4415e59) | Not seen again |
| 5 to 8% of 100,000 refused, mostly for `verification`, with verifiers half idle | A verdict took over 5 s through stages that overlap. The pace took that delay for service time, and cut the rate, which lowered its next estimate | It holds the delay to 2.3 slots, and a slot that is nearly on time counts as served at its own rate (fe241e6) | 0.4% of 50 s, and 0.01% of ten minutes, each in one spell within the first 30 s |
| A cold start | A third of the builder's and a gateway's CPU went to first touches of huge pages, at 6 to 8 ms each. And the first frames have no programs, so most transactions miss keys | Nodes with their own machine touch up to 1 GiB as they start (31191b6). A builder's first backlog is reported at half its wait (b0b059a) | 938 refused at 40,000, against about 2,300 before, where 0.1.0 refuses none. About 6,000 at 100,000, against over 40,000 |
| Refusals at the deadline, all through `bots.toml` | An overloaded line got no room while others nearly kept up, and limits were lifted while still refusing | It gets a turn after three without, and a limit stays while it refuses (99ad4a3) | 2.8% of refusals late in the model, then 1.7% |

We take the first for the stall that earlier runs had 71 to 74 s in, since the refusals match. What made a frame slow at that time is not known. Raft's third snapshot falls there, but
the traces show no delay at any snapshot.

Pausing the log's leader for 150, 250, 350 and 420 ms at 70,000 now refuses nothing.

## At 100,000 tx/s

| Build | Seconds | p50 | Worst class's p99 in each 10 s | Refused |
|---|---|---|---|---|
| 0.1.0, after 20 s at 40,000 | 60 | 59 to 96 ms | 121 to 1,033 ms | 1,754 |
| With overlapping appends and limits at 450 ms, after the same | 60 | 37 to 41 ms | 63 to 80 ms | None |
| 8cbc32c, from cold | 600 | 38 ms | Under 100 ms in 53 of the 57 windows after warm-up, and at most 160 | 12,558, all in the first 30 s |

The last two had one full gateway and three that only send, and also that day's work on other roles, so the gain is not flow control's alone. Ten minutes **missed the conditions.** In its two worst
windows a host withheld 38% of one gateway's CPU, and the other two were just over 100 ms for some of the generators. One of the two verifiers' machines was lost within four minutes, and the other kept up.
At 130,000 the full gateway fell behind first.

## Where the wait goes

At 100,000 tx/s with overlapping appends, in ms from the start of a frame's execution:

| | p50 | p99 |
|---|---|---|
| Executed and encoded | 4.2 | 10 |
| Two holders have synced it, and the builder knows | 10.9 | 23 |
| Raft has committed it | 15.8 | 28 |
| A sending gateway has given its receipts | 18 | 31 |
| A full gateway has | 22.5 | 46 |

Before that, a frame's oldest transaction has spent 4.5 ms in a gateway and 9.6 in the builder, of which 3 are a cold read. The client's median is 38. With round trips of 3 ms, two syncs of 1.5 ms
and 4 ms of execution, we put the floor at about 29, so the timers cost under 10 ms. The tail is elsewhere: a gateway whose host withholds a tenth of its CPU has a p99 of 100 ms by itself.

## Tried and dropped

| Option | Result |
|---|---|
| Overlapping Raft's appends (3dda907) | From upload to commit took 4.5 ms at the median and 11 at p99, against 5.7 and 17 with the same leader on an earlier build. One run of the log's simulation failed with it, in `a_large_logs_leader_gets_no_bodies`. Its message was lost and 200 more seeds passed, so the cause is unknown. Worth trying again |
| Limits at a wait of 450 ms, and a deadline of 700 | A cold start at 40,000 still refused 407, and every surge would begin with longer waits |
| CUBIC for BBR, and larger receive buffers | Seconds with a p99 over 120 ms were 12 of 85 on BBR, 3 of 60 on CUBIC and 3 of 50 on BBR with the buffers. They arose between gateways and generators, and mostly went with a third generator |
| No lanes by declared gas at all | Not built. A storm of calls too short for the engine to set aside would hold up the common line until each of its lanes had run once. A high limit now counts only until its lane has used less (8cbc32c) |
| Frames of 5 ms, not 10, while any lane has its own line | On `bots.toml` for 30 s it served 35,500 a second against 38,100, and refused 2,533 bystanders against 362. Their p99 was 214, 66 and 50 ms in the three windows, against 152, 73 and 54 |

## A cold builder's first second, on one machine

We logged each frame, and each outcome that was over 650 ms old (not kept). On `tidewater.toml` the first 250 ms took 0.49 s of system time against 0.28 of user time, for 100 MiB
of new memory. Frames ran for 20 to 60 ms, and some included nothing. Programs came over the first 600 ms, and until then about half of each offer missed keys. The common line fell behind, so the hot pool
got its own line and went last. Nearly all refusals were that pool's, for `execution`.

Some transactions were executed 0.86 to 1.09 s after they arrived. The search for late ones stopped after 32 senders that still had time, but a sender that comes back with its keys, or from
another line, stands behind younger ones. Now every sender is looked at while a line is congested, including those that wait for keys (97623d6).

These are three runs each of `tidewater.toml --seconds 2` on an otherwise idle 32-core virtual machine, built for release without LTO. Its host withheld CPU, most of all in the first run.

| Build | Refused | Slowest outcome, ms | Executed after 650 ms |
|---|---|---|---|
| Before | 33,701, 81, 0 | 1,100, 647, 249 | 1,608, 0, 0 |
| The full search, and a cap on a hot line's reported wait | 277, 659, 136 | 703, 708, 678 | None |
| The same, with 384 MiB touched ahead in builders, gateways and log nodes | 0, 0, 18 | 471, 437, 643 | None |

The spread is as large as the effects. The cap held each line's wait to that of the whole backlog while a new builder's common line was behind. We dropped it: the hot pool still waited behind the
common line, and was refused at the deadline instead of on arrival. On a shared machine only builders now touch memory ahead, which keeps a development cluster small. That form is not measured.

The next thing to try is to keep all lanes in order of arrival during the first backlog. It was never over about 250 ms long in the second row, while the hot pool waited 600.

## What is left

- A surge at three times the verifiers' capacity still puts them eight slots behind at first. Two slots are sealed before any verdict, and delay alone cannot tell overlapping stages from a queue. They would have to report their own load.
- A cold start still refuses some sends. `bots.toml` from cold has its slowest 1% of refusals at the deadline, a bystanders' p99 of 161 ms in its first 10 s, and one run had an outcome at 1.04 s.
- Beside `long-calls.toml`, bystanders had a p99 of 167 ms at fe241e6. Long calls' threads took most of the builder's cores.
- The simulation still misses limits on waits under `--strict`: slow refusals in 1 of 19 seeds, with slowed machines.
- No queue, timer or refusal condition was removed. The counts of [the last entry](flow-control.md#what-is-left) stand, with one more duration.
