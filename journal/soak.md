# Staying flat for thirty minutes

The first soak, at 40,000 tx/s, was not flat in three ways. The builder's memory was still growing at 9.4 GiB.
The median wait rose from 30 ms to about 50 near the end. Six windows of 177 had a p99 over 100 ms. And [the audit](audit.md) had filled three
chain nodes' disks in 205 s.

## The builder's cache

It was no leak: the cache had 8 GiB to fill. Until it is full, each key that misses adds 144 bytes, so the slope of the soak's memory gives
the misses at each size. For a cache that evicts the least recently used, and traffic that does not change, that is also about the rate at which a
full cache of that size would miss.

| Cache | Reached after | MiB/s | New keys a transaction | Median wait then |
|---|---|---|---|---|
| 1 GiB | 80 s | 11 | 2.0 | 33 ms |
| **2 GiB** | 190 s | 7.5 | 1.4 | 34 ms |
| 4 GiB | 520 s | 5.5 | 1.0 | 32 ms |
| 8 GiB | About 1,650 s | 2.7 | 0.5 | 30 ms, until the rise |

The sizes take 1 GiB of the process to be other things. A round of 6 ms has about 240 transactions, so it waits for one fetch at any of these
rates. Four times the memory saves the chain nodes 0.9 reads a transaction, for each builder, and 3 or 4 ms. So `plan` now stops at 2 GiB.
We did not go to 1 GiB, because the pool and the unfinal frames are sized from the same figure, and 15 s of frames at 110,000 tx/s take 630 MB.

Evicting keys that were touched once ahead of the others was not built. It could only win back part of that.

Two runs show that a full cache stays level:

- **A model of the soak on one machine:** 8,000 tx/s for 720 s, with a tenth of the users and of the builders' and chain nodes' caches, and
  no violation. The machine was shared, with a load average near 70, and 0.9% were refused. Waits followed that load, so they show nothing.

  | Resident MiB after | 120 s | 240 s | 480 s | 720 s |
  |---|---|---|---|---|
  | Builder | 623 | 791 | 791 | 791 |
  | Standby | 555 | 703 | 724 | 725 |
  | Gateway | 523 | 531 | 547 | 549 |
  | Largest log node | 255 | 273 | 285 | 289 |
  | Largest verifier | 182 | 196 | 198 | 198 |
  | Largest chain node | 502 | 689 | 735 | 864 |
  | Generator | 209 | 211 | 215 | 219 |

  Chain nodes still step up, because the state grew by 37% and a tablet's tree doubles when it is rewritten. The trees stop at 5/8 of `cache_mib`.
- **The view alone, with 2 GiB:** `examples/speed.rs`, changed to 200 million keys and 130 slots. Memory stayed between 3,207 and 3,237 MiB from
  slot 30 on. A write went from 117 to 160 ns before eviction to about 170 with it, and the longest update fell from 13 ms to 3 in all but one
  stretch, since the index had stopped growing.

## The rise at 1,544 s

It came within one second, and had half gone four minutes later. **We did not find its cause.** The report had no figure for a stage or a node.

Our first guess was the start of eviction, since the builder was near 8 GiB. But its memory grew at the same 2.7 MiB/s for the next 250 s, where a
full cache would have stopped after one lap of its clock, about 70 s. And eviction costs well under a microsecond a transaction. The generator's lag did not change. Frames are delivered in
order, so one slow machine among the builder and the log's nodes would look like this, and these machines' speed varies by a factor of two.

## The slow windows

Between 30 s and 1,540 s, the seconds' p99s fall like this:

| ms | Under 70 | 70s | 80s | 90s | 100s | 110s | 120s | 130s | 140s | Over 150 |
|---|---|---|---|---|---|---|---|---|---|---|
| Seconds | 1,414 | 20 | 14 | 13 | 10 | 14 | 17 | 1 | 0 | 7 |

A plateau that ends 90 to 100 ms above the usual wait is what waiting for the end of a 100 ms period gives. The seconds keep no step with slots
or Raft's snapshots, and we found no timer of that length on a receipt's path. A host's CPU quota usually has that period. That is a guess.

So that the next soak need not guess, each window of a report now has every node's CPU use, and every timer's mean on its slowest node. One new timer,
`flotilla_node_pause_seconds`, is a thread that only sleeps. If it wakes late, the machine stood still, and no stage was at fault.

## Chain nodes' disks

We had taken the audit's 1.6 GB of history for 8.2 million transactions to be the index, at 200 bytes each. Most of it was the writes that wait for
a checkpoint, which share that database and level off. From `--example store -- --chains 8 --keys 2500000 --transactions 60000 --slots 400 --cache-mib 3072`:

| MiB after slot | 58 | 140 | 207 | 308 | 400 |
|---|---|---|---|---|---|
| Writes | 786 | 1,508 | 1,507 | 1,495 | 1,526 |
| Index | 76 | 207 | 303 | 471 | 623 |

That is 26 or 27 bytes a row, of which 22 are its key and place. In the model of the soak it was about 50 bytes a transaction in each copy.

| Way to shrink it | Verdict |
|---|---|
| Drop old rows | An old executed transaction would be called unknown. |
| 12 bytes of the hash, not 16 | Saves 15%. With 10¹² rows, 2⁵⁶ tries would find a hash that shares one. |
| 6 bytes, with every candidate checked against its block | Saves about 40%, for a new format and a list in every answer. It still grows for ever. |
| Rows on the home chain only | Saves about 45%, but the other chains could not find the transaction by its hash. |
| Move old rows to the archive | The only one that bounds a node's disk. Each unknown hash would then cost reads of the archive, or a filter that grows too. Not built. |

We kept it as it is, at a ninth of what the archive takes for the same transaction.

## The second soak

It was flat (`reports/soak-40k.json` in commit 64b392d): no slow window, the builder level at 5.3 to 5.4 GiB from the tenth minute, and no violation in 72 million. We had estimated 3.5 GiB
for the builder, before it kept a reserve of 1.

It does not show that the first soak's slow windows are cured. These machines were about a third faster for each transaction, and the host withheld under 1% of their time.
The median again crept up near the end, from 21 to 24 ms. This time we could see that every stage grew together, the log's fsync
included, and the large cluster beside it slowed in the same minutes. So we blame the hosts, without proof.
