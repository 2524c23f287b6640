# One frame, one core

## The problem

The builder forked and joined several times for each frame, and stopped near 160,000 tx/s on 8 cores with over two of them idle.
Five threads touched each transaction. A prototype in which each thread took a whole frame gained 1.28 times, and 1.47 with cheaper reads and packing.

## What was built

| Part | How |
|---|---|
| Cells | The view's entries are sequence locks over atomic words. A hit takes no lock, and proves itself by its key and its sequence. A miss, code and old versions take the stripe's lock, so a miss is exact too. |
| Refresh | A byte for each of 262,144 places says which call last wrote a mark that lands there. In its turn a frame looks up only the reads that this picks, and compares values. One that differs gets a dormant cell, which is listed only if an included transaction uses it. |
| Turns | Two batons go from frame to frame through channels: one for the commit and the write-back, and one for the budget's meter and the lister. The first carries what unsettled frames have used, so limits are taken in the turn. |
| Library | A call keeps the snapshot that it began with. A change copies the tables, and shares the programs. |
| Pool | Several offers are out at once. A signer's later transactions wait with the frame that has its earlier ones. |
| Redo | Items that have given no trouble are lent to workers, all or nothing. A void frame drops the baton, which voids those behind it, and the old path takes over. |
| Contention | While more than one transaction in twelve misses the whole programs, or one is aside, a frame runs alone with the engine's helpers. |

## Options

| Option | Verdict |
|---|---|
| Cells of 64 bytes, found by mark alone | Not built. The prototype gained 7% by it, with no history. A stamp and two places in the journal do not fit beside a mark, and with whole keys no collision can matter to the view or to gateways. |
| A lock around the view, taken for each chunk | Not built. A write-back would stop every drafter, for about a fifth of the time. |
| Look up every read again in the turn | Not built. About ten lookups a transaction would be serial. The filter leaves the hot keys, and one in twenty of the rest. |
| Seed stale keys as ordinary cells, as the prototype did | That is why it listed one read too many in 1,000: a draft that was not used still left its key. |
| Draft past a seal | Not built. The next slot's randomness follows from the hashes of the frames before it, so it is unknown until they are encoded. Draining costs about one frame's time in each slot, or 0.5%. |
| Bound drafting by the wall clock | **Built, and wrong.** A worker that lost its core left the rest of its frame to the committer, which reran 1.6% of all transactions instead of 0.06%. It is now bounded by CPU time. |
| Go alone whenever reruns took a third of a frame's time limit | **Built, and wrong.** That is the wall clock too, and on a crowded machine four frames in ten ran alone. Now only a throttled contract counts. |
| Frames of at most 512 | A frame is full at 512, and takes up to 1,024 from a backlog. Caps of 512, 1,024 and 2,048 cost the log 14.9, 9.3 and 8.3 µs a transaction, and the workers 23.9, 20.7 and 20.2, in single runs. |
| No gathering at light load | The 4 ms stays, and applies only while another frame is on its way. At 12,500 tx/s and 187 frames a second, a frame cost three log nodes about 3 ms of CPU and the builder about 2. So 2 ms would save 1 ms of the mean wait, for over a core. |
| The schedule tier | Removed. In a builder its gain on bots, `four-books` and `bundles` had been within the noise. In the engine alone it did help `four-books`: the calling thread took 5.4 to 6.5 µs with it, and 13.7 to 14.4 without. Forecasts stay. |

## Measurements

**No rate here shows a gain or a loss.** Every run shared its 8 cores with other work, at a load average of 70 to 290 on 32 cores, and rates followed that load. Only CPU time says anything, and it moved by a sixth between equal runs.
These are single runs of the `pipeline` example in the `quick` profile. The new build has packing from registers too. Sampled frames equalled serial execution in all.

```sh
cargo run --profile quick -p flotilla-builder --example pipeline -- --users 300000 --rate 250000 --seconds 4 --touch-mib 1500 --check-every 100 --reorg
```

| µs of the builder's CPU a transaction | Before | After |
|---|---|---|
| Tidewater | 34.4, 39.4 | 36.9, 34.1 |
| Its redo | 29.7, 34.1 | 33.7, 31.7 |
| `bots.toml` | 238 | 237 |
| `v3-rush.toml`, both builds at once | 79 | 80 |

So turns and packing together saved no CPU that shows here, and can gain only by using idle cores. No frame of the V3 rush ran ahead. We had expected a saving from keeping a transaction on one core, and did not see it.

## The roofline

| Limit | µs a transaction, on the crowded machine | Allows |
|---|---|---|
| All threads, on 8 cores | About 35 | 230,000 tx/s |
| The turn, as a median of frames of 512 | 4.2, of which the write-back is 1.3 | 240,000 |
| The sequencer | About 3 | 330,000 |

That is at most 1.4 to 1.5 times the old 160,000, and not 2.5. The profile is flat: no function has over 2 µs. About 12 µs are spent before the pool, in decoding, scouts, the gate and cold reads.

## What is left

[It has since been timed on quiet cores,](builder-on-quiet-cores.md) and the first of these was tried.

- **The write-back need not be in the turn.** The baton could carry the last frames' writes for the next turn to look in first.
- **A frame that runs alone lost a little.** Its meter, its lister and its settling no longer overlap the view's helpers, and one thread encodes it.
- **Scouts and workers hash the same preludes,** about 1.4 µs each.
- Queues in the workers, and scouts in the gateways.
