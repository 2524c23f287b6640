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
| They store a final slot, likewise | | 0.05 s | 0.72 | 1.1 to 1.4 | The same machines, which first apply the newest slot |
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
