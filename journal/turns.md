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
| The schedule tier | Removed, as its gain on bots, `four-books` and `bundles` had been within the noise. Forecasts stay. |
