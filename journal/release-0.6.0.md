# The baseline, 0.5.0 and 0.6.0 on one machine

Release builds took turns on 32 AMD EPYC cores of a shared host, with Uniswap's bytecode and fresh seeds. Each used its own generator and check, and no run had a wrong or lost result. Cells give rounds 1 / 2 / 3, and times are in ms. 452d2d79 has 0.6.0's nodes.

**The host was busy, and one build's rate varied by half.** So only the larger differences count. [The last quiet comparison](stream-on-one-machine.md) was before [the builder's](builder-roofline.md) and [the gateway's](one-follower-thread.md) last changes.

- **Better:** takeovers, refusals in faults, and late outcomes under overload. The median wait was shorter in every round.
- **Not shown to differ:** the rate flat out, and CPU.
- **Probably worse:** the redo.
- **Missed:** twice the rate, half the wait, 0.6 of the CPU, a redo in 1 s, and `makers.toml`.

| | 0.5.0 | 452d2d79 |
|---|---|---|
| The round's length, and its wait for the host's CPUs, s | 230, 47 / 218, 209 / 227, 470 | 344, 543 / 351, 934 / 342, 381 |
| **`tidewater.toml` at 40,000 for 20 s** | | |
| Receipt p50 | 23.9 / 29.6 / 30.4 | 20.5 / 14.8 / 26.0 |
| p99 | 76 / 79 / 86 | 59 / 40 / 75 |
| Refused; violations | None | None |
| Nodes' CPU, µs a transaction | 415 / 404 / 413 | 401 / 348 / 407 |
| Of the first round: gateways, verifiers, builders, log, chain nodes | 130, 88, 81, 62, 54 | 110, 86, 83, 72, 49 |
| **The same at 200,000 for 12 s** | | |
| Served, thousands | 81 / 61 / 57 | 78 / 115 / 72 |
| Late outcomes | 50 / 5 / 12,390 | None |
| Seconds of slow refusals | 5 / 4 / 7 | None |
| Other violations | None | One `cross-chain-shed`, in the second (N1176) |
| **`three-failures.toml` for 40 s** | | |
| First receipt after a kill | 468 / 448 / 484 | 94 / 98 / 44 |
| After a pause | 460 / 523 / 516 | 250 / 272 / 296 |
| After the reorg | 496 / 531 / 637 | 404 / 328 / 341 |
| Redone, s | 3.1 / 2.9 / 5.6 | **4.4** / 2.9 / 4.0 |
| Clients recovered from the reorg, s | 5.4 / 6.0 / 8.2 | 5.7 / 3.7 / 5.1 |
| Refused | 202 / 150 / 141,370 | None |
| Violations | None | None |
| **`makers.toml`** | | |
| The maker's p99 in the first three windows | | 48 to 86 / 48 to 281 / 51 to 58 |
| Late outcomes | | 6,704 / **1,431,932** / 1 |
| Seconds of slow refusals | | 6 / 18 / 3 |
| `priority-shed` | | 7,435 / 51,508 / 685 |

The second run of `makers.toml` also had `collapsed` twice. The host withheld most in that round, whose other three runs were the best of all, so it probably did so then. We did not record when. So the fix of [N1131](bugs/N1131-a-surge-read-the-whole-index.md) is not shown to be enough, and cancels are lost on a crowded host.

[The baseline](baseline.md), f20d9f4f, ran after 0.5.0 in each round. Offered 40,000 for 12 s, it served 9,797 / 13,180 / 9,453 a second, at 1,031 / 703 / 1,103 µs each.

## Why the rate is not twice

Total CPU is the limit. The best run took 219 µs a served transaction in the nodes and 46 in the generator, which is 30.5 of the 32 cores. Twice 0.5.0's quiet rate of 95,000 needs 168 µs in all. The floors that we could count are [33 for a verifier and 25 for a chain node](shared-entries.md), [20 for the builder's workers](builder-roofline.md), and [26 for the gateways](one-follower-thread.md). The rest is spread thinly, so no single change would do it.

## A test that has become unsteady

`tests/gateway-bound` had one second in which a quarter of the refusals took 125 ms, just as other clusters on that machine were being killed. It then passed four runs of four, with a p99 of 51 to 59 ms for refusals. 3f8c2521 had 33 ms in one run beside those. So the gateway's extra threads probably cost a one-core gateway some of its margin.

It failed again in the next full CI, in another way: the surge served 11,537 a second, where the test wants half of the ramp's best second, 24,116. Two more runs, alone on all 32 cores, passed with 67 and 76%. The cause is not known (N1242).
