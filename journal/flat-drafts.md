# Flat drafts

This follows [the hot pool](hot-pool.md) and [single calls](single-calls.md), which left Tidewater's mix where it was.

## Problem

The engine's calling thread took 4.5 µs a transaction of the mix, and a prototype had done the truly serial work in 0.8. The aim was 1 µs, and drafts
that could cross a network.

**Wrong guess: that the thread was held up by serial work or by barriers.** Once warm, a call took 2.3 to 3 µs a transaction on eight cores, and used 16 µs of CPU.
That is all eight cores busy. The calling thread guessed whenever it had nothing to commit, so its figure was mostly an eighth of the total.

| At `ad1b0c3`, on a crowded machine | µs a transaction | Floor |
|---|---|---|
| The committer | 1.7 to 2.5, from an earlier measurement | 0.5: 15 cache lines from other cores, 10.5 probes, and a third of a swap's slice |
| State lookups, in the benchmark's own hash maps | 4.6 | 1: five misses that overlap, and nine hits |
| Running programs | 3.3 | 0.6 |
| Hashing | 1.8 | 0.4: five hashes in four lanes |
| Receipts, over a third of it in the allocator | 3.3 | 0.7 |
| Sorting the changes | 1.0 | 0.4 |
| Waking and yielding | 1.0 | |

The floors are estimates.

## What was built

| Step | What it does |
|---|---|
| Flat drafts (`b958318`) | A chunk's drafts are three arrays: heads, digests of keys, and words. A cell is one cache line, with a bit for each field written, so no account is ever rebuilt. Keys stay with the worker, and only the sort reads them. |
| Second drafts (the same commit) | See the oracle, below. |
| Preludes in step (`3cabb87`) | Sixteen transactions share the lanes of Keccak and one prefetch. A sibling path takes over the results. In the profile, hashing fell from 1.9 µs to 0.6. |
| Shortcuts (the same commit) | The first path learned for a swap was the oracle's, so most swaps ran two or three programs. Each thread now tries first where its walks have ended. |
| Scouts in groups (`33fbfe4`) | The same preludes. The gain was within the noise. |
| Lessons from the worker's run (`f3528db`) | See stale views, below. |

On a quiet 32-core AMD EPYC VM, each build ran three times, in turn, on eight cores. These are the medians and ranges of nine warm passes. The later build has other changes
too, such as shorter machine code, and the steps were not timed apart. Frames of 200 and 2,000 ran beside other benchmarks, on other cores.

```sh
taskset -c 0-7 cargo run --release -p flotilla-engine --example throughput -- mix --transactions 150000 --users 300000 --passes 4 --warm --seed 3 --frame 1024
```

| Frame | `ad1b0c3`, thousand tx/s | Its CPU, µs | `2de927d`, thousand tx/s | Its CPU, µs | Its committer, µs |
|---|---|---|---|---|---|
| 200 | 170 (138 to 194) | 12.4 | 199 (163 to 220) | 10.4 | 0.70 (0.62 to 0.86) |
| 1,024 | 383 (332 to 433) | 14.0 | 426 (313 to 513) | 12.3 | 0.79 (0.63 to 1.08) |
| 2,000 | 375 (269 to 413) | 15.1 | 432 (361 to 620) | 11.6 | 0.81 (0.65 to 1.01) |

So the serial part is under 1 µs, but **the rate gained only a tenth to a sixth, and the ranges overlap.** Eight cores are bound by the total, which fell by 12 to 23%.

### A committer that never guesses

Built at `98b9065`, as `--lone-committer`, and removed. In the same runs it did 417,000 a second (354,000 to 514,000) against 426,000, and its thread used 1.4 µs against 2.2.
With other work on its cores it did 57,000 to 97,000 against 55,000 to 113,000. It gains nothing while total CPU binds, and even a call of one transaction must then wake a thread.

### Digests in place of keys

The old committer compared whole keys, which meant reading them from another core. A digest of 64 bits would be wrong too often to trust. These have 120, from two
multiply-shift hashes with secret factors, so the bound holds for any keys that a user can choose. They cost a worker about what the old hash did. Numbering
the keys in a table that workers share would be exact, but it cannot cross a network, and was not built.

### The oracle

After a new timestamp every swap is drafted on V2's oracle branch, and only the first on each pool takes it.

| Option | Verdict |
|---|---|
| Merge the branch | Not built. It opens two more keys, and programs cannot read a key conditionally. |
| Workers draft on their own earlier writes | Not built. Every lookup would pay, and a key that the frame has not written would no longer be known to be as found. |
| **A second draft, as if the same transaction had gone first** | Built. It is made only for a path with a guard on the time that has never followed itself, and is always redone. A test has none of a slot's first 100 swaps rerun. |

## What a builder group would meet

**Guards on stale views hold.** One call of N transactions drafts them on state that is up to N behind, and N/2 on average. This is the share that the committer
ran again, in the eighth pass over 400,000 transactions, with a new slot about each 100,000:

```sh
cargo run --release -p flotilla-engine --example throughput -- mix --transactions 400000 --users 300000 --seed 2 --threads 4 --passes 8 --warm --schedule false --frame 40000
```

| N | 1,024 | 20,000 | 40,000 | 80,000 |
|---|---|---|---|---|
| At `365785d` | 0.01% | 0.99% | 2.8% | 3.9% |
| At `f3528db` | | 0.03% | 0.05% | 0.14% |

The first row looked like failing guards, and was a fault in learning. A lesson was traced on the true state, but filed where the worker's walk on stale state had ended.
So one path was learned again and again until its family was full. Only 41 of 200,000 transactions had their drafts spoiled, and 36 of those were swaps that failed a comparison, probably their slippage limit.

Two things count against a group. The committer took 1.5 to 3 µs in these calls, on a crowded machine. Their cells do not fit in its second-level cache. And a draft is
about 900 bytes by a rough count, not the 205 that was hoped for, since every word takes 32. Nothing encodes drafts yet, paths are numbered by each library, and the secret would have to be shared.
A slice that hashes the transaction's data still needs the transaction.

**Waiting for the slowest earlier worker costs up to 23 ms of the p99.** This is only a model, with assumed times. Each frame takes a lognormal time from its place in the order to its commit,
independently, and is released after all earlier ones. Cells give p50 and p99 in ms.

| One frame's p50 and p99 | A frame each 8 ms, as today | Each 1.2 ms: 500,000 tx/s, four workers | Each 0.6 ms, eight workers |
|---|---|---|---|
| 20 and 35 | 21, 35 | 25, 38 | 27, 40 |
| 20 and 50 | 23, 54 | 33, 65 | 38, 71 |
| 20 and 35, and each worker pauses for 50 ms about every 10 s | 21, 37 | 25, 53 | 27, 60 |

## What is left

- **Receipts** make five or six allocations, which another thread frees. Topics are two in five of them, and could be held inline.
- **The state's lookups** are still the largest item.
- **Cells do not outlive a frame.** In one process that gains nothing while the view must stand still for workers to read it.
- **Half of all swaps run half a program too many,** since their direction shows only in an amount.
