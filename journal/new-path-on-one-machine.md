# The new send path on one machine

## The question

What do [the shares](shares.md), [turns](turns.md), [stencils](stencils.md), [the window](one-window.md) and [quick takeovers](quick-takeovers.md) gain together? They were built side by side on a machine too busy to time any alone.

## The answer: takeovers, and little else

0.5.0 and 73498b84 took turns on 32 EPYC cores, with Uniswap's bytecode and fresh seeds. Every run was checked, and none had a wrong or lost result. The host withheld 166, 57 and 11 CPU-seconds from the new build's rounds, and 63, 33 and 5 from 0.5.0's, so the third pair is the fairest.

| | New | 0.5.0 |
|---|---|---|
| **`tidewater.toml` at 40,000 for 20 s** | | |
| Receipt p50, ms | 24, 26, 20 | 25, 22, 21 |
| p99 | 59, 84, 49 | 96, 67, 54 |
| Refused | **1,565; 2,048; 982** | 0; 0; 0 |
| CPU a transaction, µs | 434, 466, 391 | 454, 439, 410 |
| A frame's execution, ms | 3.8, 4.4, 3.0 | 1.9, 1.9, 1.7 |
| Upload and ordering, ms | 5.8, 6.6, 4.6 | 6.3, 6.0, 5.8 |
| **The same at 200,000 for 12 s** | | |
| Served, thousands | 73, 64, 88 | 82, 68, 86 |
| Late outcomes | 0; 284; 0 | 226; 1,832; 1 |
| Seconds of slow refusals | 4, 9, 0 | 5, 5, 4 |
| `cross-chain-shed` | 0, **2,** 0 | 0, 0, 0 |
| **`three-failures.toml` for 40 s** | | |
| Gap in receipts after a kill, ms | 68, 61, 62 | 459, 499, 463 |
| After a pause | 307, 266, 310 | 460, 504, 491 |
| After the reorg | 389, 374, 366 | 572, 567, 468 |
| Redone, s | **4.4, 3.8, 3.5** | 3.3, 3.2, 2.6 |
| Refused | **681; 1,362;** 0 | 0; 0; 0 |

## Wrong guesses

- **That turns would raise the rate.** They use idle cores, and a whole cluster on one machine has none. No role's CPU a transaction fell. The builder alone on 8 quiet cores has not been timed.
- **That kept transactions would shorten a redo.** It is a fifth to a third longer. The cause is not found.
- **That the window would take a standing start,** as it does in its model. The refusals' reasons and times were not kept. [On separate machines](shares-on-machines.md) nearly all came in the first 10 s, for `execution`.

Contended workloads were not timed.
