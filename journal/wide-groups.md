# Wide groups for a builder's cold reads

This changes the groups of [relayed reads](relayed-reads.md), and the hedges of [their tail](cold-read-tail.md).

## The problem

At full size a cold read took 10 to 11 ms at the median and 25 to 36 at the p99, for 0.5 ms of work. The aim was 5.

[At full size](where-the-time-goes.md#the-old-builder-beside-the-new) wide groups shortened the p99 by a third, and hardly the median. **The waits here are from a model,** `crates/view/examples/reads.rs`: the real reader and relays, on 512 machines of one core, with a clock that steps by 50 µs. A hop takes 1 ms on average, and a packet takes 80 to 160 µs of each end's core. A tenth of the machines are starved, and the rest stall for 1% of the time. I set those so that the old code's median was near the measured one. It has no seals, witnesses, handshakes or stalls of the builder, and its tail is shorter than the real one.

## The limit

A direct read takes 2.8 ms there, and a lone relayed one about 5.2. But 48,000 keys a second go to 256 owners, so direct reads that gathered for 4 ms would still be 30,000 requests a second. [About that many drowned the builder](five-hundred-nodes.md). **So at this load 5 ms cannot be had on such links.** What could be removed was the gathering, 2.5 ms on average, and part of the wait for the slowest owner.

For a given number of requests, keys gather for less time in fewer groups. Each request has about as many owners either way, since few keys shared an owner even after 4 ms.

## What was built

- **A builder with over 128 chain machines has 4 groups of 16 relays,** where it had 16 of 3. It sends 4,500 paced requests a second at most.
- **A request is for ten owners at most.** The next goes on from there, so under a heavier load keys gather again, by owner.
- **While half of the saved budget would remain, owners are asked directly.**
- **A relay is chosen by what it owes,** and then by its speed.
- **One or two stragglers are hedged as soon as the relay replies without them.** A request that is late as a whole joins the paced keys for the other copies, which costs no request.
- **An owner that holds up over 15% of replies is passed over for 2 s.** That is not a shunning, which can make a builder hand over.

Nothing new is sent, so 0.6.0's relays serve as they are. Cells are a send's wait for all its keys, in ms at the p50 / p90 / p99 / p99.9, and the builder's packets a second. Each is the median of three runs.

| tx/s | Before | | After | |
|---|---|---|---|---|
| 1,000 | 5.5 / 7.5 / 14.7 / 17.6 | 1,800 | 3.1 / 6.0 / 14.0 / 19.7 | 2,700 |
| 4,000 | 5.9 / 9.3 / 16.4 / 20.2 | 5,700 | 3.4 / 7.1 / 13.4 / 18.3 | 7,700 |
| 10,000 | 7.3 / 10.3 / 16.5 / 20.8 | 9,900 | 6.1 / 7.8 / 13.0 / 17.9 | 10,800 |
| 40,000 | 9.4 / 12.0 / 17.2 / 22.2 | 11,400 | 7.8 / 9.7 / 14.1 / 20.9 | 12,000 |
| 100,000 | 10.3 / 15.4 / 23.7 / 42.5 | 13,000 | 10.1 / 12.7 / 18.6 / 26.5 | 13,600 |
| 40,000, with hops of 0.5 ms, packets half as dear and half as many starved | 6.0 / 7.6 / 10.4 / 12.5 | 10,300 | 4.2 / 5.6 / 7.6 / 12.1 | 10,400 |
| 40,000, with hops of 0.7 ms and packets twice as dear | 12.9 / 40.9 / 61.4 / 87.3 | 11,100 | 10.6 / 19.6 / 30.9 / 41.9 | 14,800 |

**It costs** the chain nodes half as many packets again at 40,000, and four times the connections: 8,600. A standby shares the builder's relays.

At 200 keys a millisecond, the test of pacing allows wide groups 11 ms and narrow ones 9, because a request is for ten owners at most. Narrow groups keep their old limits, and [miss one](bugs/N1862-narrow-groups-tail.md).

## Each part alone, at 40,000

| | p50 / p90 / p99 |
|---|---|
| All but the early hedge | 7.8 / 9.8 / 16.4 |
| With it | 7.7 / 9.5 / 14.1, for 4% more packets |
| Without it, and with no owner passed over | 8.0 / 10.1 / 16.4 |
| Without it, and with relays ranked by shunning first | 8.2 / 12.2 / 22.1, and in some runs a p99 over 100 |

**The last row was the surprise.** A late relay is shunned for 2 s, and the one that was shunned longest ago was always preferred. So after a few stalls one relay had all of a group's requests, was late, and passed them to the next. I took that for overload by wide groups, and lost two rounds of tuning to it. The old groups did the same.

## What lost

The first five are in fdb27ca6, b7414197 and 522c75a5. They are single runs, from before the ranking was mended.

| Option | Verdict |
|---|---|
| One group, so nothing gathers | 0.3 ms better than four, for 26,000 connections. Most are too idle to carry their acknowledgements. |
| Eight groups | 0.3 ms worse than four. |
| The old groups with twice the requests | The same wait as four groups, for 19,000 packets a second. |
| A relay replies at once when all but one have answered | 0.2 ms, for 15% more packets and a longer tail. |
| No collecting of stragglers that were hedged | 4% fewer packets, and 3 ms more at the p99. |
| Requests that grow with the backlog | A large one is slow, so it is hedged, and the backlog grows. |
| Saving up a tick in narrow groups too | 11% more messages for a small cluster's chain nodes, in the simulator. |
| Wide groups from 33 nodes | With 64 chain node processes on four full cores, their CPU rose by 15 to 50%. All four runs refused sends, where one in three of the old build's did. Narrow groups gather only briefly at that size. |
| Wide groups for nodes that share machines | With 136 processes on those cores, their CPU rose by 25 to 40%, while 2,200 connections were made. Both runs refused sends at the start, and neither of the old build's did. |

Gateways keep narrow groups: with wide ones, nearly every pair of chain nodes in a group would be connected.
