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

## Makers and the pile-up

ddaaf7d8 ran alone on such a machine. No run had a wrong or lost result, and **every run failed `check`** on limits of time.

| | Three runs |
|---|---|
| **`makers.toml`** | |
| The maker's p99 in calm windows, ms | 44 to 360; 35 to 53; 35 to 54 |
| Its sends refused in the reorg | 34,752; 23,636; 31,009 |
| In the surge | 17,994; 19,620; 17,939 |
| `held-up`, `priority-shed` | None |
| Late outcomes | 0; 300; 4,450 |
| Seconds of slow refusals | 2, 2, 2 |
| **`pile-up.toml`** | |
| Refused, of 5.2 million | 1.5, 1.9 and 1.5 million |
| Late outcomes | 1; 1,251; 2,651 |
| `collapsed`; `no-recovery` | 1, 1, 1; 1, 2, 1 |
| The longest redo, s | 10.3, 16.7, 10.5 |

The report does not tell cancels from orders, so whether a cancel expired in the surge is unknown.
