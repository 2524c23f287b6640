# Executing each transaction once

[In a cluster](builder-in-a-cluster.md) the builder stopped near 40,000 tx/s, because one thread spent 24 µs on each transaction. Two in
three ran once to find their cold keys and again to be included, a frame or two later.

## How this was measured

`crates/builder/examples/pipeline` runs the real builder over sockets into a real log, with the Tidewater mix, 2 million users and cold
reads that take 3 ms. It replays a sample of frames serially. All runs were on a 32-core virtual machine with a load average between 25
and 100, and built without LTO. **Wall times there vary threefold from one minute to the next,** so the table has the better runs, and CPU
times are the safer figures. The engine was being made faster at the same time, and the rows include that.

| Commit | Change | Offered | Served | Offers for each included | Wait p50, p99 | Execution thread, busy for each |
|---|---|---|---|---|---|---|
| `ac6e765` | The start (load average 62) | 40,000 | 19,200 | 2.2 | 82, 155 ms | 47 µs |
| `b3b04ff` | Keys fetched ahead; the view's new table | 40,000 | 39,800 | 1.07 | 28, 47 ms | 10.4 µs |
| `b3b04ff` | With a cheaper engine | 110,000 | 109,400 | 1.06 | 45, 120 ms | 7.9 µs |
| `e4eaa57` | Stripes, frames of up to 2,048, parallel encoding, better predictions | 110,000 | 109,600 | 1.02 | 35, 49 ms | 6.4 µs |

## Fetching before admission

The engine's scout predicts a transaction's keys from the learned programs, with no state, in about 3 µs. The question was where to
test them against the view, which belongs to the execution thread.

| Option | Why not |
|---|---|
| On the execution thread, holding each transaction in the pool | About 6 lookups and 2 waiting keys for each transaction stay on the one thread, and a request waits for the engine's call to end |
| A lock on the view, or one on each segment | The engine's reads would pay for it, and a reader that loses its core stalls the writer |
| A separate filter of keys | A further cache miss at each insertion, and it drifts from the view |
| On the gateways, as hints | They would need the programs, and the hints would be larger than the transactions |

None of those was built. What won: the view's index is an array of atomic words, so a second thread reads the index itself. It may be
a little stale, which costs a needless fetch or a miss and nothing else.

That thread works in **rounds**. A round waits as a whole for its keys, and then enters the pool. So nobody tracks who waits for which
key, and senders' order is kept for free. The cost is that a warm transaction waits for the round trip too. A slow shard holds a round
for 15 ms at most. The execution thread is then told which keys are still on their way, so that it does not ask a struggling shard twice.

At first 5% of transactions still missed. Printing the keys showed one balance slot, which depends on a swap's direction. With that
fixed in the scout it was 1.7% of an 8 s run, the first second included.

## One clock

Rounds were 4 ms apart and frames 8 ms, each on its own clock. On real machines a transaction then waited 12 ms (median) before it ran,
and only 3.5 of those were for keys. Since `8a65522` rounds are 6 ms apart and each starts a frame: 7 ms, and the p99 went from 29 to
16. A round also ends at about 700 transactions, because a frame crosses two links whole.

## What overlaps, and what doesn't

The plan was to apply frame n while executing n + 1. That needs a view that can be written while it is read, and it is not built. With
the new table, writing is only about 1 µs a transaction, so it is split over four threads instead, and the pool's work runs beside it
(`a3030a0`). **The gain from that has not been shown:** by the profile it should be 0.5 µs of 6, and the machine's noise was far larger.
Frames under about 600 transactions don't use those threads, because each wait for one is a chance to wait for a core.

Encoding took 12 µs a transaction on one thread, which was 16 ms of a large frame's wait. It now takes a thread for each millisecond of work,
up to a third of the cores.

## Where the time is now

CPU for each transaction at 110,000 tx/s (`e4eaa57`):

| Threads | µs |
|---|---|
| The engine's helpers | 14.9 |
| Network, decoding, grouping by chain, freeing | 11.6 |
| Encoding | 10.3 |
| The execution thread, 4.1 of them in the engine | 6.4 |
| Prediction | 4.6 |
| The view's helpers | 1.2 |
| In all | 49 |

Later, with the builder confined to eight cores (`--pin --touch-mib 4000`), one 8 s run each:

| Change | Load average | Offered | Served | CPU for each | Execution thread: CPU, and busy |
|---|---|---|---|---|---|
| The hash from the gateway, leaner encoding, more work on the engine | 56 | 200,000 | 114,000 | 42 µs | 5.7, 8.6 µs |
| The same | 11 | 200,000 | 151,000 | 39 µs | 4.9, 6.4 µs |
| The same | 15 | 160,000 | 155,000 | 39 µs | 4.7, 6.4 µs |
| Encoding on at most three threads, not eight | 31 | 175,000 | 167,000 | 36 µs | 4.5, 5.9 µs |
| The same | 35 | 140,000 | 137,000 | 38 µs | 4.7, 7.2 µs |

All of these built a backlog, so they give capacity and say nothing about waits. Other work ran on the same cores. At 130,000
for 10 s it kept up, with a median wait of 33 ms and a p99 of 315.

**The execution thread is still the limit, and 200,000 has not been reached.** Of its 5.9 µs, 4.1 are the engine's call, and about 1.4 of
the whole is waiting for other threads, while two of the eight cores idle. The next step is to run the pool and the view's writes during
the next frame's call. Prediction is one thread too, and would follow, near 240,000.

## What we got wrong

- **First touches.** Clearing pages was up to a third of some threads' profiles. It is not the allocator: on these virtual machines the
  first touch of memory costs 6.5 ms for each 2 MiB, against 0.17 ms for memory that was used lately, and a huge page makes that one
  stall. A growing view pays it, and so does a backlog, which makes a backlog slower to drain. `--touch-mib` takes it out of a short run.
- **The benchmark's percentiles.** At first every stage's p99 was close to its median, and one was below its mean. The metrics exporter's
  histograms had not been folded as the run went on, as a node does. Once they were, the tails appeared.
- **Rayon for small jobs.** A parallel iterator over a frame's 64 parts woke all eight threads, and on a busy machine a fifth of their
  time was in the scheduler.
