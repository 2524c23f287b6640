# Costs that noise cannot move

## The problem

Identical runs differ by 15% in CPU, so gains of a few percent could not be seen, and some were lost again unnoticed.

## The choice

The [simulation](simulation.md) already runs all five real roles on one thread, and owns their allocator and system calls. So one calm scenario counts their work, and books it to the running host at each switch.
It replaces `memcpy` and `memmove` too. Hashing, decoding and messages have a line each in the product, which a release compiles to nothing.

| Option | Why not |
|---|---|
| A harness for each stage, on a recorded slot | Five harnesses, each tied to code that is about to be replaced. None would see the messages, tasks and queues between stages, where most of the cost is. |
| Instructions, under Callgrind | It had not finished a verifier's replay of 2,000 transactions in 60 s. The engine keeps its own such test. |
| Counters in `bench` | Batches follow the machine's speed, so the counts would too. |

## What was seen

Seven seeds, at optimisation level 1. Six agreed within 1.5% in nearly every count. Chain nodes' messages ranged from 0.197 to 0.220, and their sent bytes and allocations by 5% and 2%.
Seed 0 had a quarter fewer messages from chain nodes, and 12% more hashing and copying in builders. That was not explained. So the test takes the median of three seeds.

## What it cannot see

- Time: cache misses, waits for locks, and computing that allocates, copies and hashes nothing, such as the EVM's.
- Single Keccak hashes, which go straight to the library, and copies that the compiler inlines.
- The load is a quarter of the peak and lasts one slot, so frames are small and the log's idle work weighs too much. Compare figures with each other, and not with a real cluster's.

## The counts rose with the new send path

The shares, the turns, the ordered stream and the window were recorded together. Only the shares were [counted alone](shares.md#what-it-costs), and they explain most of the log's rise and of the builders' bytes. The gateways' rise is not explained. More and smaller frames and batches are the likely cause, since stages no longer wait to gather them.

| A transaction, before and after | Allocations | Messages | Bytes sent | KB copied |
|---|---|---|---|---|
| Builders | 83, 93 | 0.40, 0.50 | 757, 1,167 | 63, 74 |
| Gateways | 110, 133 | 0.38, 0.52 | 569, 578 | 113, 123 |
| The log | 227, 303 | 2.66, 3.89 | 5,894, 8,774 | 205, 270 |
| Chain nodes | 67, 72 | 0.20, 0.22 | 710, 732 | 48, 49 |
| Verifiers | 80, 83 | 0.05, 0.05 | 20, 21 | 58, 57 |
