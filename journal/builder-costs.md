# What is left of the builder's cost

## The problem

At full size the builder's machine took [62 µs a transaction](where-the-time-goes.md), a third of it in the kernel and tunnels. The aim was 40. **It is missed:** these changes save about 2 µs by their own timers, and about half a millisecond of a receipt's wait.

All figures are from five shared cores of a machine at a load average of 150 to 300, in the dev profile. The same build's CPU time varied by a tenth between runs. [The trace of a send](tracing-a-send.md#what-was-tried) has the helpers' gain on separate machines.

## The profile

`perf` on the `pipeline` example at 60,000 tx/s, and on 0.6.0's builder in a cluster at 12,000, gave the same flat picture.

| Threads | µs | Of that |
|---|---|---|
| Workers and helpers | 23 | Encoding a third, of which zstd 1.4 µs and first reads of other cores' memory about 2. Writing to the view 2, listing reads 0.9, and counting keys 0.6 |
| The runtime | 17 | Predicting keys 4.4, the gate and cold reads 3.4, decoding 1.6, copying shares into messages 0.5, and coding them 0.2. TLS takes 0.2 |
| The sequencer | 3.6 | Tables |

No function has over 6%, and the largest wait for memory. So 40 µs needs [fewer threads to touch each transaction](builder-threads.md), which no local change gives.

## What was changed

Each keeps every byte of a frame and of a share.

| Change | Measured as | Before | After |
|---|---|---|---|
| **Helpers encode parts,** while frames go one at a time. One is woken for each 80 transactions, up to three | A frame's median encoding at 35,000 tx/s, ms. It includes the next row | 1.27, 1.17, 1.12, 1.36, 1.42 | 0.99, 0.54, 0.85, 0.94, 0.93 |
| **A part's inputs are prefetched** in three passes: entries, then transactions and sheets, then their bytes and words | The same flat out, where frames have 1,300 and no helpers | 11.4, 13.4, 16.0, 19.5 | 9.3, 11.3, 13.6, 14.0 |
| **Shares are coded in vector registers** | Coding 90 KB, µs | About 130, from [39 KB](shares.md) | 17 |
| | Rebuilding it, µs | About 230 | 20 for each missing share |

| The whole builder, in turns | Before | After |
|---|---|---|
| CPU at 35,000, µs | 56.8, 50.9, 53.5, 59.4, 58.0 | 52.9, 45.6, 58.1, 59.1, 58.3 |
| The median wait there, ms | 20.9, 19.4, 17.7, 20.3, 24.4 | 23.8, 16.8, 19.8, 20.7, 25.0 |
| CPU flat out, µs | 32.7, 36.1, 46.7, 44.7 | 37.1, 35.5, 41.7, 44.4 |

**None of those differs by more than the noise.** The log shared the five cores, so helpers seldom found an idle one.

A whole cluster on 32 quiet cores then took turns with these changes alone, cabe519d against 2126c020. All runs were checked.

| Runs 1 / 2 / 3 | Before | After |
|---|---|---|
| At 40,000: median receipt, ms | 22.2 / 17.4 / 16.3 | 15.7 / 15.2 / 15.1 |
| Its p99 | 112 / 57 / 51 | 38 / 50 / 35 |
| All nodes' CPU, µs | 412 / 400 / 371 | 371 / 365 / 362 |
| Served of 200,000 | 91,351 / 89,934 / 99,700 | 94,158 / 96,973 / 107,110 |
| Its violations | None / a late outcome / `cross-chain-shed` | `cross-chain-shed` in all |

The host was busier in two of the old build's turns, so only the wait's gain of about 1 ms is likely to be real.

Helpers at first encoded contended frames too. `bots.toml` then served less in four pairs of five, by 3 to 19%, and 13% more in the other. That may be noise, but the next frame wants the same threads. So a frame that had other uses for them is encoded on one. With that rule, two more pairs at 35,000 took 1.21 and 1.65 ms to encode before, and 0.65 and 0.56 after. Their median waits were 18.7 and 25.7 ms, and then 17.1 and 15.5.

**Shares.** The library's code is a polynomial's values at 0, 1, 2 and so on, so Lagrange's formula gives any share with no matrix. Horner's rule over the factors' bits needs only shifts and XORs, which the compiler vectorises for any processor. The library's own `simd-accel` was not taken: it builds for Haswell, and checks nothing at run time.

## Packets: a wrong guess

A gateway forwards each send at once. Each batch costs the builder a packet in, a notice to the standby, their acknowledgements, and a round trip to the notebook's thread. With six gateways and 5,000 tx/s, those were 4,900 of its 8,800 packets a second, and [a tunnel](scale-out.md) pays for each. In `pipeline`, which sends no notices, 8,000 batches a second took 4 µs more for each transaction than 1,000 did, at 30,000 tx/s.

So we expected about 16,000 batches a second at full size, and built a rule that bounds them: commit "Try gathering a gateway's sends in proportion to those pending". A batch waits until it has a 32nd of the gateway's pending sends, for at most 2 ms.

| Load | Before | With the rule |
|---|---|---|
| One gateway at 5,000 tx/s, packets a second to the builder | 674, 487 | 676, 657 |
| Two at 10,000, gateways' messages a transaction | 0.17, 0.19 | 0.14, 0.16 |
| The simulator's calm run, likewise | 0.527 | 0.524 |

The generator sends once a millisecond, and a gateway forwards that clump whole. Sampled sends on separate machines also shared their batch with about 20 others. **So the rule was removed.** It may still pay with many independent clients, or in an overload on separate machines, where gateways are idle and the builder is not. Neither was run.

## Not built

| Idea | Why |
|---|---|
| Signed bytes and calldata cut from shared blocks | About 1 µs, but one waiting transaction would hold a whole block, four times what the pool counts for it |
| Messages that share their large fields | About 0.3 µs. The encoder copies a field once for each struct around it, and only a new encoder or format avoids that |
| Smaller submissions | Kernel time hardly grew from 40,000 to 92,000 tx/s, so it is not in bytes |
| Notices once a frame | [Prediction must come after the notice](cold-reads-off-the-path.md) |
