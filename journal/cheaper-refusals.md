# Cheaper refusals

## The problem

`tests/gateway-bound` offers a one-core gateway three times its capacity, and wants half of that capacity served ([N1242](bugs/N1242-refusals-take-half-a-core.md)). If a refusal costs a share r of what a served send does, the gateway serves (1 − 3r) / (1 − r) of its capacity. That is half at r = 0.2, which is where 0.6.0 was.

We kept the other processes off the gateway's core, as a large machine does, and sampled it at 72,000 sends a second. The sockets' thread took 63% of the core.

| Work | Share of the core, before | After | Change |
|---|---|---|---|
| Parsing JSON and hex | 11 | 3 | A socket keeps the text round the id and the bytes of its last send, and compares the next with it. |
| Decoding the transaction | 6 | Only if admitted | The window is chosen from five fields, read in place. |
| Looking in each held slot, and in two sets of recent hashes | 11 | 6 | Once and not twice, and a table at a time, so that cache misses overlap. |
| Hashing | 5 | 5 | The screen needs the hash. |
| Reading and writing sockets | 12 | 13 | None |

The shares are from one profile each, and the second served a third more. The early refusal is only a filter: whatever it does not turn away takes the old path, and so does all that the gateway remembers. A socket that is not being refused never tries it.

The screen now gathers for 6 ms, not 2, and a socket rests as soon as it has shed a send. Those two were not measured alone.

## The margin

These are alternate runs of the test's two workloads, in development builds on six cores of a machine that others had overloaded.

| | Capacity | Served in the surge | Share | p99 of refusals, ms |
|---|---|---|---|---|
| Before | 18,984 / 21,831 / 21,982 | 11,571 / 11,061 / 9,708 | 61 / 51 / **44%** | 67 / 56 / 61 |
| After | 18,694 / 19,943 / 20,753 | 16,433 / 15,168 / 15,176 | 88 / 76 / 73% | 59 / 78 / 65 |

## What gained nothing

One run each, at 66,000 a second, where 0.6.0 served 12,167.

| | Served |
|---|---|
| As kept | 16,939 |
| One runtime worker, not two | 15,925 |
| That, with a rest of 8 ms and a screen that gathers for 10 | 15,658 |
