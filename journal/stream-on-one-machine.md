# The stream and the makers' queues on one machine

## The question

What do [the stream](stream.md), [the queues](queues.md), [cheaper sends](cheaper-sends.md) and the fixes for [cold starts](cold-starts-and-redos.md) gain together?

## The answer: a shorter wait and a calmer overload, at a lower rate

0.5.0 and a856928b took turns on 32 EPYC cores, with Uniswap's bytecode and fresh seeds. Every run was checked, and none had a wrong or lost result. The host withheld 404 CPU-seconds from 0.5.0's first round, and under 13 from every other, so compare with its last two.

| | New | 0.5.0 |
|---|---|---|
| **`tidewater.toml` at 40,000 for 20 s** | | |
| Receipt p50, ms | 18.0, 16.1, 16.1 | 22.1, 19.7, 20.4 |
| p99 | 85, 55, 50 | 89, 56, 49 |
| Refused | None | 245, 0, 0 |
| CPU a transaction, µs | **407, 381, 378** | 389, 351, 366 |
| Of which the log's | **73, 66, 65** | 57, 51, 53 |
| The builders' | **88, 81, 80** | 75, 69, 73 |
| From execution to commit, ms | 9.0, 7.8, 7.8 | 11.5, 10.1, 10.7 |
| **The same at 200,000 for 12 s** | | |
| Served, thousands | **86, 80, 84** | 48, 93, 96 |
| Median outcome, ms | 62, 54, 50 | 167, 159, 185 |
| Late outcomes | None | 22,822; 0; 1 |
| Seconds of slow refusals | None | 9, 3, 1 |
| A frame's execution, ms | 19, 21, 20 | 4.4, 3.5, 3.7 |
| **`three-failures.toml` for 40 s** | | |
| Gap in receipts after a kill, ms | 38, 71, 51 | 516, 443, 500 |
| After a pause | 271, 280, 296 | 559, 477, 455 |
| After the reorg | 340, 366, 334 | 671, 441, 432 |
| Redone, s | **2.9, 3.2, 3.1** | 4.3, 2.4, 2.4 |
| Refused | None | 25,535; 0; 515 |

## Why the rate is not twice

Flat out, the nodes take about 295 µs a transaction and the generator 67. That is 30 of the 32 cores at 83,000 a second, so total CPU is the limit. Twice 0.5.0's rate needs 170 µs in all. Cryptography, execution, one decoding and I/O alone were put at 110, and no role has come near its share of that: the profiles are flat.

The redesigns bought the wait with CPU. Shares and the stream cost the log 11 to 14 µs more, and turns cost the builders as much. Gateways, chain nodes and verifiers take about what they did.
