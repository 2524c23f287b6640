# Waiting for a redo, reuse and patches

A reorg at peak took 3.0 s to redo, and refused 100,000 sends. The aim is 1 s, and none.
Runs here had 16 shared cores of a busy machine, `three-failures.toml`'s mix at 20,000 a second, and about 185,000 revoked. Each was made once, so trust their counts more than their times.

## Refusals

Four in five were for `execution`: gateways took the backlog behind the redo for overload.
A longer deadline alone will not do, since refusals near a fault are promised in 2 s. So the builder forecasts when the redo and its backlog will end, from the last second's rate.
If that is within 7 s of the reorg, it reports no backlog, and spares each send at its deadline. A spared send is not judged again before 8 s, which is how an earlier forecast made refusals late (K36).

| | Redone | Refused |
|---|---|---|
| Before | 2.2; 2.6 s | 21,714; 37,368 |
| Waiting alone | 2.0 s, of 164,000; 3.4 s | 43; 12,029, nearly all for a client too slow to read its receipts |
| With turns of 200 ms for the redo, patches, and other changes to the engine and log | 1.7 s | 147 |

New frames took a quarter of the execution thread, and many of their transactions had to run again. Hence the longer turns, which were not timed alone. A successor keeps short ones, for promise 10.

A successor's trial took 92 rounds, and left most suspects untried, because a slot lists each read only once. With the slot's earlier reads it takes 16. A takeover in a redo still took 2.8 s at a load average of 100.

## Reuse: measured, not built

The commit "Measure what a redo could reuse, and how small its patches are" has the program. After one competing swap, 20% of 192,000 receipts change.

| What is known of the old branch | Must run again, on two seeds |
|---|---|
| Each transaction's keys and values | 20%; 22% |
| Its keys only | 26%; 27% |
| Only the frames, which list keys by chain | At least 39%; 51% |

With only the frames, whatever shares a chain with a rerun must run too, or else each chain is replayed alone in the plain machine. At 19 µs each, the hot chain would then take longer than the whole engine does now.

A tape of keys is the better way. But the engine is half of the execution thread's time in a redo, so the tape saves at most 37%, before the cost of merging. It also needs a hook in each of the engine's ways to commit.
All nodes together spend over 100 µs on a redone transaction, of which the engine has 11. So on one machine, recovery would hardly change.

## Patches

A patch is a part compressed by zstd, with the abandoned parts as its prefix.

| Bytes a transaction | Whole | Level -1 | Level 1 | Level 3 |
|---|---|---|---|---|
| Old frames' boundaries | 409 | 16 | 16 | 15 |
| Six frames in one | 354 | 168 | 129 | **101** |

The old boundaries give smaller patches, but six times the frames for every node. So frames stay large. A patch takes 1.7 µs a transaction to make, and 1.0 to expand, apart from reading its bases. In a cluster it took 120 bytes, with reads and headers.

Only the first holder sees it. It expands the patch, checks the hashes and relays the whole body, so no stored format or reader changes. That spares the builder's link alone, and adds a sync to each redone frame.

## Followers

In 2 s of a redo, the builder used 4.4 s of CPU, each gateway 2.8, verifiers 2.6, the log 2.1, chain nodes 2.0 and the clients 1.6. The profiles were flat, but for 18 to 47% in zeroing fresh pages, which a run of 20 s may exaggerate. Nothing was changed.
