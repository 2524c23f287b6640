# Overload in the builder

## The problem

At three times capacity the builder must serve 80% of capacity, refuse within 100 ms, and starve no kind of traffic.
But a takeover hands it half a second of traffic at once, and a reorg several seconds of it. Those must wait, not be
refused. So the length of the queue cannot be the signal.

## Options

These were reasoned through, and only the last was built.

| Rule | Why not |
|---|---|
| A fixed queue length | Short enough for 100 ms refuses every takeover. Long enough for a reorg makes everyone wait seconds under overload |
| Refuse while the oldest has waited 50 ms | Refuses all through a backlog that is draining well, and oscillates: the head stays old until the queue is empty |
| Refuse once a long queue has not shrunk for 750 ms, then hold it to 40 ms of measured service | Kept |

The decision is made on arrival and ignores what a transaction does, so cross-chain and cold traffic are refused in the
same proportion as the rest. In one run with 40% refused, the hot, cross, cold and other classes each lost 40-41%.

`admission/tests.rs` drives the real pool on a simulated clock. A backlog of 3 s under 80% load drains with no refusal.
At three times capacity every frame is full, and once settled nobody waits more than 50 ms. The cost of the rule is its
first 750 ms or so, in which the excess is queued and later served late.

Memory is bounded apart from all this: the pool by half of `cache_mib` (256 MiB at least), one sender by 16,384
transactions, keys being fetched by 262,144, and refusals that wait for the log by 131,072.

## Nonces

Refusing nonce *n* and taking *n* + 1 leaves that one to wait 5 s and then fail. So for up to half a second the builder
remembers each sender's lowest shed nonce, and refuses later ones at once. The other way round, a nonce that waiting
transactions need is always taken, even while shedding.

## Fairness, and a mistake

Senders take turns in order of arrival, up to 64 transactions a turn. At first a sender with more went to the back of
the line. That is fine while the line is one frame long. With seconds of backlog after a reorg, the busiest senders got
64 transactions for each pass through the line, far fewer than they sent. They now have a line of their own, which gets
up to a third of each frame.

A contract that the engine throttles also has its own line. Its oldest 256 senders are offered in each frame, and one
that has waited 60 ms is refused. The wait was 250 ms at first, to absorb longer bursts, but a refusal is due within
100 ms and so is a receipt. The 60 is that budget less a frame and the way through the gateway and the log; it is not measured.

## A storm that exceeds the whole builder

We had assumed that the engine's throttle was all the isolation needed, and made admission blind to what a transaction does.
`stampede.toml` showed otherwise. Its 80,000 a second is past the builder's capacity whatever the contract, so admission shed
everything alike, and the payments kept about 40% of their rate for as long as the storm lasted. The checker reported `starved` in four windows.

Admission now runs a majority vote over each window's targets, which takes two words of memory. If one target has most of the
offers, it is refused at the limit and everything else only at three times the limit. In the next run the checker reported one
window: the first, in which the payments lost 38%. Our reading is that nothing is shed for the first 750 ms, so the queue is far past
three times its limit by the time that shedding starts, and everybody is refused while it drains. Shedding a storm without that grace, or
evicting it from the queue, is the next thing to try. Two storms of equal size have no majority, and are not told apart from
ordinary overload.

## Frames

The first pacing sent a frame 1 ms after a small one, to answer a quiet network quickly. At 500 tx/s that burned over
four cores in the gateways and the log, since every node pays for each frame. Frames that are not full are now 8 ms
apart, and the execution thread sleeps between them instead of waking for each input. Encoding with rayon was dropped
for the same reason: a third of those threads' samples were scheduling and spinning. Frames are now encoded one to a
thread, several at once.

## Where the limit is

Commit a6a6385, release, every role on one 32-core virtual machine with a busy host, one run:
`flotilla bench workloads/tidewater.toml --rate 40000 --seconds 20` with the Uniswap bytecode served 24,700 tx/s and
refused the rest. (The baseline stopped at 11,000. Commit b284ea8 served 26,900 on a quieter host.) The execution thread
was never idle. By the builder's own counters it took, for each included transaction:

| Work | Wall time |
|---|---|
| In the engine, which was offered 1.8 transactions for each included, because of cold misses | 26 µs |
| The pool, and applying writes to the view | 6.6 µs |
| Inputs: admission, installing fetched keys, confirmations | 5.7 µs |

The engine's eight threads kept under two cores busy, so its calls are mostly serial or waiting for threads to wake. Its
largest single cost was reading the view, at 15% of its samples. 4.5% of transactions fell back to the machine on the
committer. The 12 µs outside the engine would alone cap the builder near 80,000 tx/s; they are mostly cache misses and
fresh pages, and none of that work overlaps with execution yet.
