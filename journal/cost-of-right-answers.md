# What the ordered redo and the other fixes cost together

Release builds of 02d2c3d and 8778301 ran alternately on an otherwise idle machine: 32 cores of an AMD EPYC with no IFMA. Each run was `flotilla bench` with Uniswap's bytecode.
8778301 has the ordered redo, hashes after the commit, rules 4 and the index's checksums. It lacks the later fixes to copies of a send and to archived records. No change was timed alone.

| Runs 1; 2; 3 | 02d2c3d | 8778301 |
|---|---|---|
| **`tidewater.toml`, 40,000 a second for 30 s** | | |
| Refused | 8,791; 367; 0 | 193; 0; 0 |
| Receipt p50, ms | 37; 35; 30 | 34; 32; 31 |
| Receipt p99, ms | 388; 87; 69 | 76; 75; 77 |
| CPU a transaction with the generator's, µs | 454; 421; 376 | 413; 395; 387 |
| **`three-failures.toml`** | | |
| Violations, by each commit's own `check` | 1; 0; 1, both `slow-refusal` | 0; 0; 0 |
| Redo of about 374,500, s | 4.4; 3.5; 3.6 | 3.1; 3.0; 3.0 |
| First new receipt after the reorg, ms | 591; 445; 497 | 1,340; 1,278; 1,342 |
| Refused | 26,439; 20,691; 21,340 | 103,316; 89,631; 96,734 |
| Of those, for `execution` | 2,352; 473; 372 | 86,529; 72,045; 76,491 |
| p99 to a receipt or a refusal, ms | 1,032; 752; 826 | 545; 524; 519 |
| Slower of two takeovers, ms | 490; 538; 477 | 488; 471; 498 |

The calm path shows no change. The host was busier in the first two old runs, so their worse figures show no gain.

**A reorg now refuses 4.5 times as many sends.** By design, swaps on the busy pool no longer pass the redo, and nothing passes until the owed keys are read.
The runs did not record when each refusal came, so how much each of those costs is not known. A faster redo shortens both.

## The fixes up to the roster

`tidewater.toml` ran at 40,000 tx/s for 20 s on one quiet 32-core machine, alternately, with fresh seeds. It was not timed flat out.

| | Median, ms | 99th percentile, ms | Refused |
|---|---|---|---|
| 0.4.0 | 22.9, 19.3, 20.2 | 84.7, 42.9, 44.9 | 0, 0, 0 |
| 07acdbbf | 19.6, 19.6, 20.2 | 49.6, 47.1, 56.0 | 0, 0, 59 |
