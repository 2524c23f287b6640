# Where the time goes

## The question

At the full size, what do the machines do while a send waits, and how far is each phase from its limit? [The last run](full-size-with-shares.md) blamed its p99 on gateways' hosts, and did not show it. At what rate does this size stop, and in which role? No smaller cluster holds 64 chains of 50 GB.

## Method

Each machine noted its kernel's counters and its node's metrics every 2 to 30 s. On each core of the large machines a real-time process slept 10 ms at a time, and noted when it woke late, which only the host can cause. For 20 s, every node's slot gauges were read every 40 ms. Clocks agreed within 10 ms.

**512 chain machines were refused, since no cluster over 500 was to be had.** So 478 one-core machines held two copies of 64 chains of 50 GB, beside fourteen nodes of 8 cores. All are shared VMs, whose traffic crosses tunnels that use their cores. The main roles took the quietest of 22.

## The first table

This is one checked run of 3f8c2521, at 40,000 tx/s for 630 s and then through the three failures. It cost 394 core-hours, with two unchecked runs of 40 s at higher rates. Nothing was wrong or lost. **It missed the conditions,** with 17 of 60 windows over 100 ms, 67,772 sends refused and 54,897 outcomes late.

| Phase | The limit, and how it is counted | Typical, or half the machines | 90% | Slowest 1%, or the last | Why the last were last |
|---|---|---|---|---|---|
| **A send's receipt** | **9 ms:** four small hops of 1 ms, 3 for a bare upload, and one 2 ms sync | **32 ms** | | **75** in the median window; seconds in the worst | One gateway's lossy link |
| In a gateway, before the builder | 0.05: one signature | 0.5 | | 2.5 | |
| In the builder, before execution | 0, or 2.5 for a cold key: one round trip and one read | 5.5 | | 28 | Waiting for others: two in five need a cold read |
| A cold read, within that | 2.5 | 9.9 | | 25 | It is relayed, and waits for the slowest of several machines. The read itself takes 0.5 |
| Executing a frame of 193 | 0.3: its 11 µs each, on 8 cores | 2.0 | | 8.6 | |
| Encoding it | 0.2, likewise | 1.3 | | 3.8 | |
| Uploading it; a voter's sync | 3; 2 | 3.1; 2.1 | | 7.8; 5.9 | A starved voter took twice as long, and nobody waited for it |
| A gateway's wait for the body | 0 | 0.07 | | 1; **1,000** on one | That link |
| The rest, by subtraction | 4: the small hops | About 17 | | | No timer covers the hops, the third voter's answer or the replies |
| **A send's finality** | **11.25 s; 12.5 s** at the p99: the rest of its slot, and four more | **11.35 s** | | **12.5 s** | Rule 4 |
| Verifying a slot | 0.4 s: 10 CPU-seconds on 24 cores | 1.3 s | | 1.7; 4.8 at worst | It has 10 s, so nobody waits |
| Chain nodes apply a slot, at 78,000 tx/s, from the first that has | | 0.31 s | 0.43 | 0.66 to 1.8 | More work: those that hold chain 7 |
| They store a final slot, likewise | | 0.05 s | 0.72 | 1.1 to 1.4 | The same machines |
| **Redoing 399,000** | 0.6 s: 11 µs each on 8 cores | | | **4.2 s** | The builder |
| **Starting:** 12.5 to 15.6 GB each | 75 to 95 s, at the 170 MB/s that one wrote | 219 s | 268 | 355 | Not traced. A quarter have more work |

Where each role's cores went, in the calm 480 s from 140 s on. "Sending" is all kernel and tunnel time.

| Share of cores | Computing | Sending | On disk | Withheld by the host | Waiting | For what |
|---|---|---|---|---|---|---|
| The builder | 29% | 25% | 0 | 1% | 44% | The next frame's sends, and cold keys |
| Full gateways | 22% | 20% | 0 | 3% | 54% | Sends, and commits |
| Sending gateways | 15% | 16% | 0 | 3% | 65% | The same |
| Voters | 10% | 24% | 5% | 2 to 15% | 55% | Shares |
| Verifiers | 16% | 6% | 0 | 3% | 77% | The next seal |
| The median chain machine | 3% | 7% | 1% | 1% | 90% | The next seal, and reads |
| The builder, when 100,000 are offered | 56% | 28% | 0 | 1% | 15% | Its turn to commit |

### What it shows

- **The tail was one link, and no CPU.** No gateway's core stalled for over 40 ms. The cluster reported the links of two gateways' machines as silent or full. In 16 of the 17 bad windows, one of them was the slowest gateway, mostly in its wait for bodies. It was a full gateway, which takes in 35 MB/s. The sending gateway beside it takes in 15, and refused nothing. So last time's stalled hosts are one cause among two, and what they share is that a full gateway's receipts wait for every byte of a frame.
- **The typical send mostly waits for the network.** Its own computing is about 4 ms of 32. Each hop takes two to four times the least round trip.
- **The ceiling is the builder's CPU.** It served 92,000 of 100,000, and **only 78,000 of 140,000,** while every other role had a third or more of its cores idle. A transaction then took 72 µs of the machine, and 7.5 of that in the turn, which alone would stop it at 133,000.

## The second run's question

Do the conditions hold if clients send only to sending gateways, as the design means them to? And what do [the builder's larger frames](builder-roofline.md) and [the follower's thread](one-follower-thread.md) change at this size?

## The second table

This is one checked run of 452d2d79, which has 0.6.0's nodes. It cost 344 core-hours. There were two full and four sending gateways, and 474 chain machines, whose shards `plan` spread. The main roles took the quietest of 26 machines. A voter and a chain machine had no power during the three failures. Nothing was wrong or lost, and no outcome was late. **It missed the conditions by more,** with 40 of 60 windows over 100 ms.

**The hosts were far busier than in the first run, so the two do not compare the builds.** They had withheld under 1% of the chosen gateways' cores when I picked them, and then 6 to 26% on average. A bare upload took 3 and 28 ms.

| Phase | The limit, as above | Typical, or half the machines | 90% | Slowest 1%, or the last | Why the last were last |
|---|---|---|---|---|---|
| **A send's receipt** | **9 ms** | **36 ms** | | **119** in the median window, and 63 in the best | Slower machines: a sending gateway's host, and then the builder's |
| In a gateway, before the builder | 0.05 | 0.2 to 0.3 | | 1.3 on the quietest, and 5.7 on the most starved | Its cores stalled up to 1,743 times, for up to 72 ms |
| In the builder, before execution | 0 or 2.5 | 8.7 | | 44 | Cold reads |
| A cold read | 2.5 | 11 | | 36 | Starved chain machines read in 5 ms, and the median in 0.4 |
| Executing a frame of 213; encoding it | 0.3; 0.2 | 2.4; 1.7 | | 12; 8 | The builder's host withheld 8% |
| A voter's sync | 2 | 1.5 to 3.2 | | 4 to 17 | Three of five were starved, so each majority needed one |
| **A send's finality** | **11.25 s; 12.5 s** | **11.37 s** | | **12.5 s** | Rule 4 |
| Verifying a slot | 0.4 s | 1.2 s | | 1.5; 2.8 at worst | |
| Chain nodes apply a slot, from the first that has | 0.03 s: the median machine's own work | 0.43 s | 0.64 | 1.0 to 1.4 | Holders of the most popular chain, and starved machines |
| They store a final slot, likewise | 0.01 s, likewise | 0.04 s | 0.51 | 0.7 to 1.2 | More work: all hold chain 7 |
| **Redoing 181,000** | 0.25 s | | | **5.0 s** | A starved builder |
| **Starting** | 75 to 95 s | 123 s | 167 | 217 | Not traced |

| Share of cores, over the calm 600 s | Computing | Sending | On disk | Withheld | Waiting | For what |
|---|---|---|---|---|---|---|
| The builder | 30% | 22% | 0 | 8% | 39% | Sends, and cold keys |
| Sending gateways | 10% | 15% | 0 | 6 to 26% | 46 to 69% | Sends, and commits |
| Full gateways, which had no sends | 7% | 12% | 0 | 4 and 33% | 79 and 47% | Frames |
| Voters | 8% | 20% | 3% | 4 to 25% | 41 to 65% | Shares |
| Verifiers | 13% | 6% | 0 | 9% | 73% | The next seal |
| The median chain machine | 3% | 6% | 0 | 4% | 88% | The next seal, and reads |
| **The standby, once it had taken over** | 22% | 3% | 0 | **61%** | 14% | Its host |

### What it shows

- **Sending gateways did end the waits for bodies.** Their longest was 79 ms, where a full gateway's had been a second, and none refused for being behind. But no link was reported as bad this time, so that is weak evidence.
- **The p99 follows the slowest gateway's own delay,** with a rank correlation of 0.66 over the windows. No machine's withheld share has over 0.39, since the starved one keeps changing.
- **A starved builder keeps its job (N1240).** The takeover after the kill took 35 ms. Seven seconds later the new builder's host began to withhold five of its eight cores. It served about 25,000 a second and **refused 1.1 million sends in a minute,** while the old builder was back as a standby on a healthier host. Refusals ended when the pause deposed it. Builders compare their round trips to the log, and not their cores. In calm traffic 6,274 were refused, in two spells of 2 or 3 s, and three seconds' refusals were slow.
- **Larger frames ended the fall under overload, and cost waiting.** Offered 100,000 and 140,000, it served 95,000 and 96,000, where the first run served 92,000 and 78,000. The median outcomes took 170 and 234 ms, where they had taken 125 and 189. These are single, unchecked runs on different hosts.
- The 0.6 s "pause" at a voter's power loss is the report's measure. Cutting the power took 600 ms, and the first receipt came 27 ms later.

## The third run's question

With [wide groups](wide-groups.md), [gateways that stand aside](standing-aside.md), [quicker encoding](builder-costs.md) and [the redo on the workers](redo-on-workers.md), do 64 chains of 50 GB meet the conditions at 40,000 tx/s, and what do the three failures cost? No smaller cluster holds that state.

## The third table

This is one checked run of c51076f1, which [traces sends](tracing-a-send.md). It cost 380 core-hours, of which 90 went on the comparison below. There were 476 chain machines, and the main roles took the quietest of 23. No machine lost power. The generators passed over a gateway whose `/ready` failed, as a balancer would.

**`check` found no violation in 30 million transactions, and none was refused while calm. It missed the conditions in 2 of 60 windows,** with 103 and 141 ms. The hosts were busier than in the first run and quieter than in the second, so the tables still do not compare builds.

| Phase | The limit, and how it is counted | Typical, or half the machines | 90% | Slowest 1%, or the last | Why the last were last |
|---|---|---|---|---|---|
| **A send's receipt** | **10.5 ms:** [eight hops and a sync](tracing-a-send.md#the-answer-no-wait-is-hidden) | **28 ms;** 21 to 33 by window | | **54** in the median window, and 141 in the worst | A slow sending gateway. It stood aside only in the second bad window |
| One that needs no cold read, as half do | 8.5 | 23 | | 54 | |
| In a gateway, before the builder | 0.05 | 0.3 | | 4.9 | |
| Its cold keys, if it lacks any | 2.5 | 8.9 | | 23 | Four hops, and the slowest owner. The read itself takes 0.3 |
| Waiting for the next frame | 0 | 2.3 | | | A frame starts every 5 ms |
| Executing a frame of 210; encoding it | 0.3; 0.2 | 3.3; 0.8 | | 10; 5.3 | The first includes two hand-offs |
| The third voter's sync | 1.3: the median sync | 1.5 | | 5.9 | |
| The other six hops, and their wake-ups | 6 | About 12, of the mean's 28 | | | Clocks drifted by 6 ms, so only their sum is known |
| **A send's finality** | **11.25 s** | **11.33 s** | | 17.5 s, with the reorg | Rule 4 |
| Verifying a slot | 0.4 s | 1.3 s | | | |
| A chain node's own time to apply a slot | 0.03 s | 0.03 s | 0.08 | 0.69 | One machine, whose reads were slow too |
| To store a final slot | 0.01 s | 0.01 s | 0.02 | 0.07 | |
| **Redoing 396,000** | 0.6 s | | | **5.0 s** | The builder, which had taken over 30 s before |
| **Starting** | 75 to 95 s | 113 s | 156 | 195 | Not traced |

| Share of cores, in the calm 480 s from 140 s on | Computing | Sending | On disk | Withheld | Waiting | For what |
|---|---|---|---|---|---|---|
| The builder | 32% | 23% | 0 | 5% | 39% | Sends, and cold keys |
| Sending gateways | 12% | 13% | 0 | 5 to 9% | 69% | Sends, and commits |
| Full gateways, which had no sends | 9% | 14% | 0 | 13 and 23% | 66 and 51% | Frames |
| Voters | 10% | 19% | 2% | 5 to 9% | 61% | Shares |
| Verifiers | 10% | 4% | 0 | 7% | 79% | The next seal |
| The median chain machine | 3% | 6% | 0 | 2% | 87% | The next seal, and reads |
| **The builder, in the redo** | 48% | 26% | 0 | 3% | 23% | Its turn, which was taken 50 to 78% of the time |

A receipt came 26 ms after the builder's crash, and 29 ms after its pause. The crash refused 258 sends, the reorg 24,120, and the pause none.

### The old builder beside the new

Afterwards both builders were restarted for each run of 20 s, with c0982674's program or the new one. So their caches were empty. The runs were unchecked, and all other nodes were new.

| At 40,000 tx/s | Old | New |
|---|---|---|
| Median receipt, ms | 56, 49, 64 | 45, 46, and **half refused** |
| A cold read's median | 12.7, 12.8, 14.2 | 12.7, 11.6, 38 to 44 |
| Its p99 | 44, 43, 40 | 31, 29, 70 to 80 |
| Encoding a frame, mean | 2.2, 2.0, 3.0 | 1.8, 1.6, 7 to 10 |
| The builder's machine, µs a transaction | 109, 108, 97 | 114, 114, 150 |
| Withheld from it | 9, 6, 21% | 10, 9, **50%** |

Wide groups shorten a cold read's tail by a third, and hardly its median, for 10 to 25% more packets at the builder. In the third new run the hosts withheld half of both builders' cores, so a handover did not help. Offered 150,000, the new one then served 55,000 with 27% withheld, and the old one's run never began. **So the ceiling was not measured again.**

## What stands in the way

| Aim | Measured | In the way | What would move it |
|---|---|---|---|
| A redo of 400,000 in 1.5 s | 5.0 s | The builder redid 80,000 a second with three quarters of its machine, a third of that in the kernel. It also took in 174,000 new sends meanwhile | Only [cheaper frames](redo-on-workers.md#what-stands-in-the-way-of-15-s), and then to about 2.5 s |
| 150,000 tx/s, at 40 µs | 96,000 and 62 µs in the second run. These changes save about 2 µs | [A flat profile](builder-costs.md), and the network's third | Fewer threads that touch each transaction |
| A cold read in 5 ms | 8.7 | A relay doubles the hops, and direct reads would take 30,000 requests a second | Cheaper packets |
| A median of 18 ms | 28 | Eight hops that take 1 to 2 ms each here, and 6 ms in which a frame gathers, executes and is encoded | [Three changes of design](tracing-a-send.md#what-would-move-it), of about 2 ms each |
| No window over 100 ms | 2 of 60 | One gateway has a quarter of the sends, and can spoil a p99 before its delays are long enough for it to stand aside | Cores that no other tenant shares |

Finality is at its limit.

## Mistakes

A poll of the slot gauges at 40,000 missed its load in the first run, so those rows are from the overload. Choosing machines by ten quiet seconds predicted little of the next ten minutes.
