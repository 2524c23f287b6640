# What is left of the builder's cost

## The problem

At full size the builder's machine took [62 µs a transaction](where-the-time-goes.md), a third of it in the kernel and tunnels. The aim was 40. **It is missed:** these changes save a few µs, and shorten a receipt's wait.

All figures are from five shared cores of a machine at a load average of 150 to 300, in the dev profile. The same build's CPU time varied by a tenth between runs. Nothing here ran on separate machines.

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
| **Helpers encode parts,** while frames go one at a time. One is woken for each 80 transactions, up to three | A frame's median encoding at 35,000 tx/s, ms. It includes the next row | 1.27, 1.17 | 0.99, 0.54 |
| **A part's inputs are prefetched** in three passes: entries, then transactions and sheets, then their bytes and words | The same flat out, where frames have 1,300 and no helpers | 11.4, 13.4 | 9.3, 11.3 |
| **Shares are coded in vector registers** | Coding 90 KB, µs | About 130, from [39 KB](shares.md) | 17 |
| | Rebuilding it, µs | About 230 | 20 for each missing share |

The builder's whole CPU time was 56.8 and 50.9 µs before at 35,000, and 52.9 and 45.6 after. Flat out it was 32.7 and 36.1, and then 37.1 and 35.5. Both are within the noise.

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
