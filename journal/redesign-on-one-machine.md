# One machine, before and after the redesign

## Contended workloads, before and after

`02d2c3d` (before) against `e88634e0` (after). **The order book got much slower: it serves about half as much.** The game's three phases gained 9% to 26%. The V3 rush did not change beyond the spread between runs. Bots were not measured.

The machine had 32 AMD EPYC cores without `avx512ifma`, and 128 GiB. It ran only the cluster and the load generator, but its host was shared. The two release builds took turns, three runs each, with the same workload files and a fresh seed for each run. Each workload got a new default cluster from `flotilla up`, then `flotilla load`. **The histories were not checked.**

- `game-season.toml --seconds 21`: three phases of 7 s, each offering 100,000 tx/s.
- `v3-rush.toml --seconds 21`: the rush lasts 6 s and offers 100,000 tx/s.
- `real/order-book.toml --rate 100000 --seconds 10`.
- `bots.toml --rate 60000 --seconds 12`. It came last, and the limit of 135 s a run cut it off in all six runs, before it wrote a report.

Figures are thousands of receipts a second: the mean of the phase, less its first two seconds.

| Phase | Before: runs 1, 2, 3 | After: runs 1, 2, 3 | Ratio of medians |
| --- | --- | --- | --- |
| Game, ranked play | 36.9, 37.2, 36.7 | 47.8, 45.8, 43.1 | 1.24 |
| Game, loot (near the 100 offered) | 72.1, 83.4, 77.5 | 98.6, 96.5, 97.7 | 1.26 |
| Game, dragon | 51.0, 56.0, 54.5 | 59.6, 59.4, 63.9 | 1.09 |
| V3 rush | 78.3, 77.7, 71.8 | 80.8, 77.1, 69.7 | 0.99 |
| Order book | 46.3, 43.0, 43.4 | 26.2, 22.8, 18.3 | 0.53 |
| Bots | no result | no result | |

The order book starts a little below its old rate and then falls. Its cause, [forecasts that went on](any-contract.md), has since been fixed. Its receipts in each second, in thousands:

| Run | Before | After |
| --- | --- | --- |
| 1 | 39.7 43.0 44.1 47.0 43.7 47.3 48.0 48.0 46.8 45.2 | 35.2 40.5 24.7 38.3 19.7 28.9 35.6 18.5 19.1 24.5 |
| 2 | 45.1 46.9 44.8 48.7 43.2 41.0 42.5 40.3 42.4 40.8 | 33.0 43.3 19.4 41.3 17.4 23.1 13.0 18.4 25.7 24.5 |
| 3 | 42.0 46.7 44.0 45.5 41.8 42.7 46.5 41.1 41.7 43.5 | 38.1 17.6 19.4 20.2 17.7 23.3 13.8 17.7 20.2 13.9 |

In every load that finished, each transaction was either refused or became final. Only the V3 rush had unplanned reverts: 4, 4 and 3 before, and 4, 0 and 0 after, of 975,000 sent. The machine's cores waited for the host for 2.3, 1.4 and 6.8 s in the runs before, and 1.8, 12.6 and 24.0 s in the runs after, against about 1,450 s of CPU a run. So the last two runs of the newer commit were disturbed most, but the order book also fell in its quiet first run.

## Tidewater and three failures, before and after

`02d2c3d` (before) against `4cc28072` (after). At 40,000 tx/s the median receipt fell from 32 to 21 ms. Flat out, the median rate rose from 64,600 to 99,700 tx/s, but the runs vary widely and their ranges overlap. Gateways and verifiers use less CPU. Two things got worse: **the first receipt after a reorg took 0.7 to 3.2 s, against 0.5 to 0.6 s**, and at 40,000 tx/s builders and log nodes use 13% and 17% more CPU. The older commit refused about 20,000 transactions through the failures, and the newer one under 500.

The machine had 32 AMD EPYC cores without `avx512ifma`, and 128 GiB, on a shared host. The two release builds took turns, three runs each, with the same workload files, a fresh seed for each run and a new default cluster for each load. The cores waited for the host for 6.9, 5.9 and 6.5 s in the runs before, and 54.1, 1.9 and 1.7 s in the runs after, so the newer commit's first run was disturbed most. Each run had four loads, in this order:

1. `tidewater.toml --rate 200000 --seconds 10`, with `flotilla up` and `flotilla load`. To save time it was **not checked**, and the next cluster began to start 20 s after this load's command, about 6 s before that ended. The overlap may have touched its figures, on both commits.
2. `flotilla bench three-failures.toml --seconds 50`, checked.
3. `flotilla bench tidewater.toml --rate 40000 --seconds 20`, checked.
4. `flotilla bench tidewater.toml --scale 0.025 --seconds 5` (1,000 tx/s). **No result:** the limit of 181 s a run cut it off in all six runs, 13 to 19 s after it began.

Each cell gives runs 1, 2 and 3. "None" means that too many were refused for that percentile to have a receipt. CPU is in µs a transaction. In every load that finished, each transaction was refused or became final.

| Tidewater at 40,000 tx/s | Before | After |
| --- | --- | --- |
| Exit code | 0 / 0 / 0 | 0 / 0 / 0 |
| Violations | 0 / 0 / 0 | 0 / 0 / 0 |
| Final tx/s | 39,919 / 39,932 / 39,917 | 39,941 / 39,942 / 39,951 |
| Refused, all for `execution` | 334 / 316 / 562 | 331 / 0 / 215 |
| Receipt p50, ms | 30.3 / 31.9 / 31.7 | 21.4 / 21.4 / 21.7 |
| Receipt p99, ms | 66.3 / 66.3 / 72.8 | 57.0 / 52.6 / 61.0 |
| Last 10 s: p50, ms | 30.5 / 32.0 / 31.2 | 20.8 / 21.5 / 21.3 |
| Last 10 s: p99, ms | 62.7 / 60.9 / 73.1 | 41.3 / 49.2 / 51.9 |
| CPU, builders | 52.5 / 55.0 / 54.9 | 61.8 / 61.5 / 62.7 |
| CPU, chain nodes | 41.2 / 41.8 / 42.8 | 43.1 / 42.6 / 43.2 |
| CPU, gateways | 123.2 / 130.6 / 127.7 | 102.8 / 103.1 / 103.4 |
| CPU, log nodes | 41.4 / 42.7 / 43.0 | 49.7 / 49.8 / 50.1 |
| CPU, verifiers | 88.3 / 93.2 / 92.0 | 77.4 / 77.1 / 78.7 |
| CPU, load generator | 29.1 / 30.6 / 30.4 | 30.5 / 30.2 / 30.7 |

| Tidewater offered 200,000 tx/s, unchecked | Before | After |
| --- | --- | --- |
| Exit code | 0 / 0 / 0 | 0 / 0 / 0 |
| Final tx/s | 64,642 / 82,983 / 64,092 | 77,892 / 104,331 / 99,686 |
| Refused, thousands of 2,000 | 1,331 / 1,144 / 1,357 | 1,194 / 933 / 984 |
| … for `execution` | 549 / 280 / 190 | 359 / 486 / 390 |
| … for `forwarding` | 473 / 567 / 395 | 170 / 80 / 178 |
| … for `signatures` | 174 / 223 / 196 | 591 / 348 / 409 |
| … for `gateway_behind` | 114 / 24 / 93 | 18 / 18 / 0 |
| … for `verification` | 18 / 45 / 482 | 47 / 0 / 0 |
| … for a nonce too high, or an earlier one refused | 3.6 / 5.0 / 1.9 | 8.9 / 2.0 / 7.1 |
| Receipt p50, ms (p99: none in any run) | none / none / none | none / 392 / 878 |
| CPU, builders | 51.8 / 41.0 / 45.2 | 50.2 / 41.5 / 42.9 |
| CPU, chain nodes | 43.5 / 32.5 / 36.0 | 36.1 / 31.3 / 31.9 |
| CPU, gateways | 162.0 / 132.1 / 153.6 | 106.1 / 86.6 / 90.3 |
| CPU, log nodes | 31.8 / 20.5 / 29.2 | 26.4 / 19.2 / 20.5 |
| CPU, verifiers | 95.5 / 83.7 / 94.5 | 77.2 / 68.2 / 67.9 |
| CPU, load generator | 81.9 / 61.1 / 86.1 | 70.6 / 48.8 / 52.0 |

| Three failures at 40,000 tx/s | Before | After |
| --- | --- | --- |
| Exit code | 0 / 1 / 0 | 0 / 0 / 0 |
| Violations | 0 / 1 (promise 8, `slow-refusal`) / 0 | 0 / 0 / 0 |
| Final tx/s | 39,573 / 39,528 / 39,574 | 39,977 / 39,978 / 39,977 |
| Refused | 20,473 / 22,696 / 20,247 | 455 / 440 / 488 |
| … for `redo_stalled` | 16,164 / 18,226 / 16,750 | 0 / 0 / 0 |
| … for `execution` | 743 / 590 / 102 | 455 / 440 / 488 |
| … for a nonce too high, or an earlier one refused | 3,566 / 3,880 / 3,395 | 0 / 0 / 0 |
| Receipt p50, ms | 33.2 / 34.6 / 34.0 | 25.2 / 22.4 / 22.7 |
| Receipt p99, ms | none / none / none | 3,139 / 2,491 / 2,670 |
| Last 10 s: p50, ms | 33.3 / 34.2 / 33.6 | 23.0 / 21.7 / 21.5 |
| Last 10 s: p99, ms | 77.8 / 83.0 / 79.1 | 59.1 / 54.7 / 55.8 |
| Builder killed: first receipt, ms | 494 / 483 / 483 | 494 / 523 / 478 |
| Builder killed: recovered, ms | 760 / 841 / 821 | 841 / 740 / 701 |
| Reorg: first receipt, ms | 498 / 529 / 561 | 3,195 / 707 / 2,722 |
| Reorg: redone, ms | 3,667 / 3,898 / 3,642 | 3,249 / 2,764 / 2,783 |
| Reorg: recovered, ms | 4,258 / 4,745 / 4,451 | 4,950 / 3,750 / 4,995 |
| Reorg: revoked | 378,757 / 378,616 / 379,301 | 379,647 / 377,568 / 379,301 |
| Builder paused: first receipt, ms | 477 / 471 / 507 | 459 / 498 / 474 |
| Builder paused: recovered, ms | 840 / 780 / 1,000 | 760 / 760 / 740 |
| CPU, builders | 60.2 / 63.5 / 62.1 | 74.3 / 68.6 / 69.5 |
| CPU, chain nodes | 48.5 / 48.0 / 47.3 | 50.7 / 47.1 / 47.0 |
| CPU, gateways | 135.6 / 143.7 / 140.2 | 117.4 / 110.3 / 114.4 |
| CPU, log nodes | 42.0 / 42.7 / 42.1 | 51.3 / 47.9 / 48.8 |
| CPU, verifiers | 98.9 / 102.4 / 101.3 | 95.0 / 89.4 / 90.5 |
| CPU, load generator | 32.6 / 34.4 / 33.6 | 36.2 / 33.4 / 33.6 |

The kill and the pause revoked nothing and needed no redo in any run.
