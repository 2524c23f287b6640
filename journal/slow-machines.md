# The rebuilt system on separate machines

Flow control, the engine, signatures and verifiers had been rebuilt since 0.1.0, and measured only on one crowded machine. We ran them on rented ones,
with 0.1.0 (`e3bcd87`) beside them. We expected to pass 160,000 tx/s. `docs/performance.md` at `c56859b` has the results and the sets of machines; this entry has the rest.

## The rehearsal

132 cores: 2 × 8 for builders, 5 × 8 for gateways, 8 × 3 for the log, 5 × 4 for chain nodes and 4 × 8 for verifiers. `tidewater.toml`'s mix, in steps of 20 s
from a cold start. None was checked. The first three rows come from the report of one generator in four.

| Commit | Steps, in thousands | Result |
|---|---|---|
| About `8d4d4cf` | 100 to 300 | Served about 125,000, whatever was offered. The frame loop took 8.6 µs a transaction |
| `783b97f` | 80, 120, 160 | At 80,000 a p50 of 82 ms and 0.5% refused. Served about 120,000, at 9.5 µs, of which the engine took 6.1 |
| `e3bcd87` | The same | At 80,000 a p50 of 73 ms and none refused. Served about 120,000, at 9.1 µs, of which the engine took 6.0 |
| `241d367` | 40, 60, 80 | A p99 of 111 ms at 40,000, and 0.2 to 1.3% refused at the other two |
| `241d367`, with other builders and six log nodes | 60, 80, 100, 120 | A p99 of 87 and 122 ms at the first two, and 3% refused at 100,000 |

**The machines were less than half as fast as those of the run at 160,000.** The same 0.1.0 builder took 54 µs of CPU a transaction, against 24. A small C program
found a dependent memory read to take 160 to 390 ns, a round trip through a pipe between two processes 60 to 115 µs on the 8-core machines, and the first touch of 256 MiB about 1 s.
Hosts withheld up to 19% of a machine's CPU. We did not run that program on the faster machines, so we cannot say which of these matters.

**One machine can be far from the rest.** Sending 200 KB from one of the builders took about 10 ms, and 2 to 5 between most other pairs. We found that only after four runs, of which
`783b97f` and `e3bcd87` both had that builder. From then on we timed links before giving out the roles of sets A and B.

**Which builder takes over is chance, and it spoils comparisons.** On set B the two builds ran on different builders, and a commit took 20 ms on one and 33 on the other.
On set A they had the same one, and it took 24 ms on 0.1.0 and 19 now. Start the standby later.

## The runs at `12e3e6f`

That page has each one, and `reports/` at that commit their seeds. What they do not show:

- We chose 50,000 for ten minutes although 60,000 had missed in the short runs. Before that we replaced two of set A's gateways, whose clients had been refused with `slow_connection`. The host of one was withholding 19% of its CPU.
- **Short runs from a cold start understate a set.** A's p99 fell from about 65 ms to 52 over the ten minutes. The same cluster then had 79 ms at 80,000 and 118 at 100,000, and refused 1.4 to 1.9% at 120,000, for 20 s each with a new seed. So 80,000 may hold there. We did not try it for ten minutes.
- **We disturbed B's run at 50,000.** Twice we ran `flotilla report` on a generator's machine, to see how it was going, and three of its four slow windows are at those times. We count it as missed.
- B's run at 40,000 came next, undisturbed by us, and was much worse. Hosts withheld up to 48% of a gateway's CPU, and the commit took about 45 ms. One slow gateway is enough to fail the p99, since it has a quarter of the sends.
- 0.1.0 met the waits on A at 50,000 for two minutes, on the same builder, with a p50 of 46 ms, none refused and 465 µs of CPU a transaction. The current build had 37 ms and 386 µs over its ten.
- **Something stalls 71 to 74 s into a run.** B refused 639 sends in second 71, D 1,131 in second 74, and A's p99 for second 74 was 97 ms. No stage's mean shows it. A table that grows or a first checkpoint would fit; we have not looked.
- On set C the commit took 47 to 70 ms, with one core for each log node. Even 20,000 had a p99 of 100 to 131 ms, so that layout is a poor use of 32 cores. We tried no other.
- In `v3-rush.toml` the verifiers' pace refused more than the builder did, while no verifier used over 2.5 of its 8 cores. One of D's three verifiers had a slow link.

The generators' clocks were steered to one of them every 1.5 s. The measured offset stayed under 1.6 ms, and under 4.3 ms with half of the round trip added. We declared 5.

## The next bottleneck

**For the rate, it is still the builder's frame loop.** The engine's gains are on arbitrage, V4 and unrelated contracts, and Tidewater's mix got none. A profile of the builder's machine at `783b97f`,
serving 115,000 tx/s in frames of about 1,300:

| | Share of 8 cores |
|---|---|
| Idle | 32% |
| Network threads, which also decode and encode | 23% |
| The engine's seven workers | 19% |
| The frame loop | 9.6%, which is 77% of its thread |
| The prefetcher | 8.2% |
| The tunnel | 4% |

The loop counts as busy all the time, so for about a quarter of it, it waits for workers or for a core. Its own profile is flat: the largest item, prefetching for the committer, is 6%. No one fix
will double it. The pool, the cache's updates and the engine's parallel phases have to leave that thread, so that frames overlap.

**For the conditions, it is the tail.** At 50,000 the median window's p99 is under 70 ms, and single windows fail. A frame's commit is 20 to 35 ms of a median wait of 40 to 60.

**Short stalls now cost refusals.** From a cold start at 40,000 the current build refused 8,800 to 30,000 sends in the first 10 s on sets A, B and D, where 0.1.0 refused none on A and B and served them within about half a second. On set C, and once on B, the first second broke
promise 8. Warming the builder before it takes work, or giving its first seconds the patience of a takeover, would be the thing to try.

**Bystanders of `bots.toml` wait three times as long as on 0.1.0,** on the same builder: 190 ms against 61. 0.1.0 left the arbitrage out. Now more of it is served, a frame's execution takes 13 ms against 3, and
its commit 48 against 17. Throttled work should get a smaller share of a frame.

Gateways are the one large saving, at 22 to 35%, and verifiers save a fifth. Each gateway still follows every frame.
