# 0.4.0 against 0.5.0 on one machine

Release builds took turns on 32 AMD EPYC cores of a shared host, [as for 0.4.0](release-0.4.0.md). Each had three runs with fresh seeds, and
used its own generator and check. Cells give runs 1 / 2 / 3, and times are in ms. No fix was timed alone.

- **The same:** waits and CPU at 40,000, and takeovers.
- **Better:** the first receipt after a reorg comes sooner, and `bots.toml` breaks no promise.
- **Worse:** flat out, more outcomes were late in every pair. In the two undisturbed pairs it also served 8% and 3% less. [The cause is not known](one-clock.md).

| `tidewater.toml` | c7c6d0f | 0ca5b419 |
|---|---|---|
| Wait for the host's CPUs, s | **175** / 4 / 1 | **63** / 3 / 2 |
| **40,000 tx/s for 30 s:** seed | 15761 / 30817 / 21304 | 939 / 18935 / 27757 |
| Receipt p50 | 29.9 / 19.9 / 19.7 | 23.1 / 19.0 / 19.4 |
| Receipt p99 | 74 / 46 / 51 | 53 / 50 / 50 |
| Refused | 427 / 0 / 0 | 271 / 0 / 0 |
| Nodes' CPU, µs a transaction | 415 / 351 / 345 | 379 / 334 / 344 |
| Of the median run: gateways, verifiers, builders, log, chain nodes | 108, 82, 68, 49, 44 | 105, 79, 68, 49, 43 |
| Violations | 0 | 0 |
| **150,000 tx/s for 15 s:** seed | 27287 / 3667 / 18939 | 18067 / 15744 / 5489 |
| Final tx/s | 65,958 / 105,273 / 111,158 | 86,045 / 96,852 / 108,247 |
| `slow-outcome` | 2,693 / 0 / 1 | **19,296 / 24,772 / 550** |
| `slow-refusal` | 1 / 0 / 3 | 4 / 3 / 2 |

| Other loads, on another such machine | c7c6d0f | 645ccb70 |
|---|---|---|
| Wait for the host's CPUs, s | **179** / 21 / 4 | 13 / 2 / **674** |
| **`tidewater.toml`, 1,000 tx/s for 8 s:** seed | 13276 / 29338 / 26165 | 18055 / 24513 / 24828 |
| Receipt p50 | 8.7 / 9.7 / 6.8 | 9.0 / 8.9 / 7.9 |
| **`three-failures.toml`, 50 s:** seed | 5837 / 12936 / 7613 | 32716 / 23920 / 3709 |
| Kill: first receipt | 511 / 545 / 472 | 511 / 521 / 477 |
| Reorg: first receipt | 1,000 / 2,580 / 680 | 460 / 447 / 1,260 |
| Reorg: revoked | 377,144 / 377,009 / 379,835 | 377,760 / 377,249 / 342,655 |
| Reorg: redone | 4,150 / 2,660 / 2,540 | 2,220 / 2,270 / **11,790** |
| Pause: first receipt | 501 / 523 / 474 | 479 / 454 / 565 |
| Not served | 11,289 / 0 / 0 | 0 / 0 / **573,016** |
| Violations | 0 | 0 / 0 / **3,397** |
| **`bots.toml`, 15 s:** seed | 10864 / 10554 / 744 | 552 / 8574 / 4869 |
| Final tx/s | 36,839 / 36,383 / 37,323 | 38,062 / 37,679 / 37,791 |
| `slow-refusal` | 1 / 1 / 1 | 0 |

Our filter dropped the kinds of those 3,397 violations. They are probably late outcomes on a starved machine, but we cannot show that.

An earlier comparison, with 665411f8, ran 40,000 tx/s for 20 s. Cross-chain p99 was 183 / 50 / 69 in 0.4.0, against 68 / 47 / 57, and 2,495 / 142 / 187
were refused, against 335 / 0 / 307. There `bots.toml` for 12 s had 0 / 2 / 0 slow refusals, against 1 / 1 / 1.
