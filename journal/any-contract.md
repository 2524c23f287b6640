# Joins, sums and postponed reverts

This follows [programs for single calls](single-calls.md), [scheduling](scheduling.md) and [forecasts](forecasts.md).

## Problem

On an online game that the engine had never seen, the committer's thread cost more than serial execution. Its three phases have scans of
a small table (ranked play), batches that add to one total (loot), and iterated arithmetic on one value (the dragon).

The benchmark hid much of that. It had every key in memory, and its chain ids made all of the game's crossings revert. With
`--cold-keys` it now fetches only what a scout names or a call misses, within a builder's 10 ms. That doubled the committer's time.

## What each change gained

All are from `examples/throughput`, warm, with every batch checked, on a VM at a load average of 30 to 90. Each cell is two passes of
one run. The serial engine varied by a half between runs, so only large differences mean anything.

| Change | Workload | Committing, µs a transaction | Also |
|---|---|---|---|
| Joins, and eviction by entry | Loot | 6.3-7.2 to 5.5-5.8 | All CPU from 33-40 to 16-19 µs. Fragments from 174 to 17 MB. |
| | Ranked play | 5.5-5.7 to 4.6-5.0 | From 1,128 fragments to 293 |
| | The dragon | 5.4-5.9 to **7.4-9.1**, when serial went from 8.6 to 10.8 | Half as many runs in the machine |
| Sums; reruns on the worker's lookups and hashes; resting whole programs; slices compiled in the background | Loot | 5.5-5.8 to 0.6-0.8 | Reruns from 3.5% to 0.1%, which is the sums' doing |
| | Ranked play; the dragon | To 4.1-4.4; to 4.5-4.6 | The four were not measured apart |
| | `order-book` | 6.5-7.2 at the start, 6.6-6.8 now | |
| All of those, and programs name missing keys (`--cold-keys`) | Ranked play; `mint` | 10.1-10.6 to 6.4-7.4; 8.2-8.6 to 3.2-3.4 | |
| | `order-book` | 19-21 to **24-29**, when serial went from 8.3 to 10.8 | The benchmark has no read-ahead |
| A futile target's programs still run on workers; smaller heavy chunks | Loot, `--cold-keys` | 7.6-8.0 to 0.7-1.2 | 17 at the start |
| Postponed reverts | `bots.toml`, `--cold-keys` | 11.6-13.4 at the start, 6.5-7.9 with | Reruns from 48% to 26%. **All CPU from 32-42 to 42-67 µs.** |
| Receipts built by workers | All three | No change | In a builder, `malloc` had 10% of the committer's samples on `bots.toml`, and then under 2% |

## In a cluster

A quiet 32-core AMD EPYC, with one builder confined to 8 cores. These are 4 s of a 9 s run, once each, old and new in turn.
The runs were stopped before `check`. The new build also has other changes to the builder, the log and the verifiers.

| Offered | Thousand tx/s | Engine, µs of wall time | The rest of the builder's loop |
|---|---|---|---|
| `bots.toml`, 40,000 | 34.5 to 38.3 | 24.5 to 21.3 | 3.2 to 3.3 |
| `bots.toml`, 60,000 | 41.6 to 47.0 | 18.9 to 17.9 | 3.3 to 3.3 |
| Ranked play, 100,000 | 38.2 to 47.3 | 21.1 to 9.4 | 5.0 to **11.7** |
| Loot | 90.3 to 92.1 | 8.6 to 5.2 | 2.4 to 5.6 |
| The dragon | 62.8 to 71.4 | 12.7 to 10.3 | 3.2 to 3.6 |
| `v3-rush.toml`, the rush | 75.1 to 77.8 | 10.1 to 9.4 | 2.9 to 3.1 |
| `four-books` | 60.9 to 65.5 | 11.7 to 10.7 | 4.7 to 4.5 |
| `mint` | 66.4 to 64.4 | 8.1 to 7.5 | 6.8 to 7.7 |
| `order-book` | 46.3 to **28.2** | 17.6 to 29.6 | 3.9 to 5.2 |

The order book stayed in a schedule, in which its one chain of transactions hops between cores. I did not find out why the ordinary
calls between stints looked slower still. A schedule that is mostly one chain now counts as lost. That has not been timed.

## Two workloads that it had never seen

Their author had not read the engine. Each one's second phase ran three times with `--cold-keys`, 8,000 transactions and 20,000 users,
learning included, and every batch equalled serial execution. They have not been timed, and nothing has been tuned to them.

| Share of results | Drafts | Guesses that stood | Rerun on programs | In the machine |
|---|---|---|---|---|
| A futures exchange | 36% | 24% | 35% | 6% |
| A marketplace's flash sale | 50% | 10% | 37% | 3% |

## Rooflines

The engine and the loop share one thread, so 100,000 a second allows 10 µs for both. These floors are estimates of the serial work alone.

| Workload | What must be serial | µs a transaction |
|---|---|---|
| Ranked play | 48% scans at 1.5 µs, 16% duels at 6, and 0.7 for each of the rest | 1.9 |
| Loot | Checking and writing keys | 0.7, which is reached |
| The dragon | 45% strikes, each about 140 divisions by two limbs. Those were 31% of the thread's samples. | 2.5 |
| The V3 rush | 76% slices at 3.5 µs | 2.9 |
| `bots.toml` | 12% arbitrages that succeed, at 25 µs, and 15% swaps | 4 |

## Options

| Option | Verdict |
|---|---|
| Repair any run from the operations that depend on a stale read | Not built. Machine code is only a tenth of a rerun's samples, and a swap's or a scan's operations nearly all depend on the stale value. Only sums leave little to repair. |
| **Sums, by a range** | Built. A trace shows which loads are only added to and compared. The committer pays a subtraction. Packed fields, and totals that are logged, still need a rerun. |
| Hops between whole programs | Not built. Only 7 to 8% of the V3 rush is rerun, and trees of fragments already go on from a failed guard. |
| Compile the whole control-flow graph | Not built. It needs an analysis of jumps, and loses what tracing folds away. |
| **Cut traces at branches, once paths multiply** | Built, in the same tracer. Such a frame needs real memory, since a loop that calls out moves Solidity's free pointer each time round. |
| Move reverts to the front of the frame | Still rejected, since a call could fail on a price that earlier ones would have changed. |
| **Rerun reverts on the state at their turns** | Built. It serves only senders with one transaction in the call. In one run, 30 of 7,500 turned out to write more. |

No tier could be deleted. Scouts and the cheapest commits need whole programs, `four-books` needs the schedule, and `launchpad` forecasts.

## What went wrong

- **A constant that was already in its join's register was never loaded.** The default seeds passed. Two of 200 networks with scans did not.
- **A target marked futile while it was being learned stayed so.** Workers skipped it, the committer ran it and was throttled, and that renewed the mark.
- Postponed reruns that were merely late counted against their targets, which turned postponing off for over half of the reverts.
- **Forecasts that were often wrong went on.** They stopped only at 80% in vain, and any new streak started them again. `order-book.toml` in a cluster fell to 20,000 to 40,000 a second. They now stop at 30% and rest for 64 calls, which gave 42,000 to 57,000. `mint.toml` gave 50,000 to 61,000 before and 50,000 to 64,000 after. These are 2 s samples from a few 9 s runs. Capping a forecast at three times its rehearsal's cost did not help (20,000 to 36,000). The later figures were taken with that cap, which was then dropped. Without it, one run each on a quiet machine gave 47,000 to 53,000, against 19,000 to 30,000 before the fix and 41,000 to 46,000 for 0.3.0. Schedules, lookahead and convoys were wrong guesses at the cause. No test covers the new threshold.
