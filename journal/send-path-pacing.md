# When a gateway forwards a send

## The problem

Two timers held every send, for 2.6 ms at 1,000 tx/s and 4.1 at 15,000: 1 ms before its signature's check, and 2 ms before its batch. Gateways also took about 130 µs of CPU a transaction, over a floor of 17.

I expected decoding, hashing and rendering to be that CPU. But at 25,000 tx/s on four gateways, all of a socket's work was only about 15% of the profile. Wake-ups were about 20%, reading frames 11%, and fresh pages 8 to 10%.
At 200 tx/s, with the generator's sampled reads, the gateways already took 1.2 cores. So we removed messages and hand-offs, and left rendering alone.

## What was tried

| Rule | Median wait before the builder, between machines at 40,000 tx/s | On one machine |
|---|---|---|
| Two timers | 3.3 ms | 137 µs at 25,000 tx/s |
| Gather only until the builder replies: commit "Gather sends only while the builder has the last batch" | **7.5 ms** | **175 µs** at 20,000, in a build whose frames were also more frequent |
| A gap of 1.5 ms between chunks, only with over 16 sends pending, and eight batches in flight | 3.3 to 4.1 ms | Not timed alone |

The second rule lost both ways. The reply measures the link, and not how busy the builder is. So it came too late between machines, and too soon on loopback. The third is a timer again, but only one, and a quiet gateway never meets it.

## Other changes

None was timed alone.

- A plain send no longer asks the log for its position first, since the [origins](one-hash-for-copies.md) decide who gives the hash.
- The push that brings a frame confirms its receipts.
- A sending gateway follows [its extracts](own-entries.md) in one task, where frames took three kinds of thread.

With those and the second rule, a crowded machine showed 75 µs at 25,000 tx/s. But crowding makes batches larger, so that does not show that the CPU was halved.
`tests/clients/sends.bench.mjs` times HTTP sends and stock viem.
