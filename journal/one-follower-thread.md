# One thread from the voters to the receipts

## The problem

Gateways took 109 of a transaction's 381 µs, and the aim was 70. **It was missed: the gain is about 5%.** At [the full size](full-size-with-shares.md#the-p99-has-moved-to-the-gateways) the p99 also followed gateways whose hosts withheld cores, though those needed only 1.4 of 8.

## Where the time goes

This is a release build at 15,000 tx/s, on a crowded processor with IFMA. Two full gateways took 84 µs a transaction. The floor is about 26: 7 to recover, about 5 for JSON and sockets, and in each gateway 7 to receive, decode and apply the frame.

| | % |
|---|---|
| Recovery | 19 |
| Reading, decoding and admitting sends | 17 |
| Receipts: finding, rendering and writing | 12 |
| Sleeping and waking | 10 |
| Outlining parts | 8 |
| Shares, acknowledgements and notices | 7 |
| Forwarding | 6 |
| The view and the index | 6 |

The allocator and copying have 13% across those, and no caller of theirs has 1%. Keccak already runs in AVX-512, and [no flag helps libsecp256k1](signatures.md). With no sends at all, the generator's reads and the timers keep 0.18 cores busy, which a run of 20 s counts as 7 µs a transaction.

## What a send passes through

A thread that is woken on an idle virtual core waits until the host runs that core. So what a crowded host costs goes with the number of wake-ups in series, and not with the work.

| | Threads woken in turn |
|---|---|
| Before | A worker reads the send. A worker reads the shares, the follower starts an outliner, and that reads the parts. A worker reads the acknowledgements, the follower takes the frame, and a worker writes the receipt |
| Now | A worker reads the send. The follower reads the shares and the parts, and then the acknowledgements. A worker writes the receipt |

The follower's thread now has a runtime of its own, with the voters' streams on it. It reads a frame of up to 128 KiB itself for up to a third of its time, and leaves the rest to the outliners. A heartbeat no longer wakes the state thread. Connections for calls stay on the node's runtime, so that reads do not pass through the follower.

Some single points remain: the worker that waits in `epoll`, the stream to the builder, the pending lock, the follower, and at a seal the state thread. Over 16 sends at once also go to a recovery thread and back. **No crowded host was tried,** so the gain there is by argument only.

## Smaller cuts

Only the sum was timed. Each figure is its share of the profile, so it is an upper bound.

| Change | % |
|---|---|
| Each table of a slot's index has its own filter. One was sized by the slot before, so after a step in load it let every hash through, for as long as the slot was held | 1.5 |
| Pending nonces are found by sender, and not in one tree | 1.5 |
| A batched send's request is not copied | 0.8 |
| Quantities are written digit by digit | 0.5 |

## The result

The old and new code took turns on 32 quiet EPYC cores, in `quick` builds with Uniswap's bytecode. The first rows are `tidewater.toml` at 40,000 for 20 s, and every run passed `check`. The last are unchecked runs with a reorg at 40,000, and then 8 s at 150,000.

| | Before | After |
|---|---|---|
| Gateways, µs a transaction | 123, 115, 108 | 109, 107, 110 |
| The other nodes, which did not change | 308, 285, 263 | 283, 279, 289 |
| Gateways over those | 0.40, 0.40, 0.41 | 0.39, 0.38, 0.38 |
| Their wake-ups a transaction | 0.38, 0.40, 0.44 | 0.37, 0.37, 0.37 |
| Receipt p50, ms | 22.5, 17.4, 15.3 | 16.8, 16.3, 16.9 |
| p99 | 150, 52, 40 | 54, 50, 65 |
| Refused | None | **432,** 0, 0 |
| From a frame's commit to its receipts, ms | 1.18, 0.72, 0.66 | 0.56, 0.58, 0.60 |
| First receipt after the reorg, ms | 416, 402, 375 | 320, 330, 316 |
| Recovered, s | 4.4, 4.2, 4.0 | 3.7, 3.8, 4.1 |

The waits are within the noise. When the 432 were refused was not recorded; a cold start [can refuse as many](../README.md#known-issues). Two pairs of runs on a machine with ten times too much work showed no gain in CPU.

**Recovery threads alone took 26 to 31 µs there,** where the profile had 16 for all recovery. That machine may lack IFMA, which was not recorded. If so, half of the gap to 70 is the processor's.

## Not built

| Option | Why |
|---|---|
| The follower as a task of the node's runtime | It saves one more wake-up, but it would wait a turn of every busy socket. |
| Tokio's eager hand-off of `epoll` | It wakes a second worker for every batch. The follower's receipts now wake one anyway if the first has stalled. |
| Applying writes only when a read asks | Somebody reads every 10 ms, so it would only move the work into reads. |
| A signature's two halves in two lanes | By a count of multiplications it saves a fifth, and only in batches of up to four. |
| Gathering sends on a clock | It buys CPU with waits. |
