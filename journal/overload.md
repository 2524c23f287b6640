# Overload and storms

The meters and allowances here were [replaced by windows](flow-control.md).

All figures were measured on one 32-core virtual machine that ran every role, with Uniswap's bytecode and without LTO. Other
work kept its load average at 40-90 unless a run is called quiet, so only the quiet runs' waits mean much.

## The problem

At three times capacity the network must serve 80% of capacity, refuse within 100 ms, and starve no kind of traffic. In a storm
on one contract, everything else must keep its rate and its wait from the first moment. But a takeover hands the builder half a
second of traffic at once, and a reorg several seconds of it. Those must wait, not be refused. So the length of the queue cannot
be the signal, and whatever tells a surge from a backlog needs some hundreds of milliseconds.

## Options

| Design | Result |
|---|---|
| A fixed queue length, or a fixed oldest wait | Not built. Short enough for 100 ms refuses every takeover |
| One queue, cut to 40 ms once it has not shrunk for 750 ms | In `stampede.toml` the payments kept about 40% of their rate |
| The same, shedding first the target of a majority vote (e5f6614) | The payments lost 38% in the storm's first window, because the queue was full before the vote counted. Blind to two equal storms. `tangle.toml` gave the others a p99 of 165 ms |
| Max-min fair queueing between all contracts | Not built. In a general surge Tidewater's pool, a fifth of the traffic, would get the share of any one of some 300 lanes |
| Separate first, and decide later (95da7bc and after) | Kept |

The mistake in the vote was to make isolation wait for a decision. Giving a lane its own line costs nothing if the guess is wrong,
since it still gets all the room that is left. So that can happen within milliseconds, on a crude sign such as its share of
the gas. Only refusing needs the slow decision, and meanwhile the backlog harms nobody but the storm.

We meant to charge lanes by measured execution time. That needs a clock around each transaction on the committer, and turned out to be
unnecessary: the engine cuts a frame at its time limit, so whichever line comes last gets exactly the time that is left.

Refusals moved to the gateways. A builder's refusal must wait for the log, and comes after the signature has been paid for. A gateway's
is definite and takes about a millisecond. Labelling and allowances were about 0.7% of an overloaded gateway's samples.

With every transaction forced into one lane, `surges/storms.toml` served 65% and then 49% of the payments, and `check` reported
`starved` for both windows. With lanes it served all of them in every run.

## What went wrong on the way

- **Many short lines.** A line counted as long from 256. With 32 costly lanes, each stayed under that, and together they made waits of
  45 s. A cheap pool among them got nothing for 20 s. Length is now judged over all the lines, and a line that was emptied keeps its place in front.
- **Draining by refusal.** A shrinking total excused every line. So as one line was metered, the next took its place in the backlog.
- **Allowances as counts** (07c5642), renewed with each frame, ignored what was already on its way. With a slow path the storm's own p99
  stayed at 1.3 s. A rate with a proportional correction does not depend on how often it is renewed.
- **A third of the frames for a storm** left two thirds to the rest, so traffic that needed more could never work off a backlog. It is now a sixth for a metered line.
- **Service as the only measure.** After a power cut, retries came out of nonce order and parked. Little was served, so the allowance fell to
  about 1,000 a second with the builder idle. A line that is mostly empty now doubles its allowance every 100 ms.

## Results

One run each. Waits are the worse class's p99, in the storm's first 10 s and then in its second.

| Run | Load average | Others | The storm |
|---|---|---|---|
| `tangle.toml` | 10-15, quiet | 100% served; 31 and 25 ms (23 before) | 35% served; refusals' p99 2.4 ms |
| `stampede.toml --seconds 30`, 500,000 users: 60,000 swaps beside 20,000 payments | 9-14, quiet | 100% served; **121 and 106 ms** (64 before) | 36,600 and 26,400 a second; refusals' p99 22 ms |
| 3,000 a second with ten at the gas cap | 50 | 100% served; 25 ms | |
| `surges/storms.toml` | 6, quiet | 100% served; 30 and 37 ms (18 before) | |
| The same, six runs | 45-85 | 100% served; 45-228 ms | refusals' p99 30 ms at most |

The stampede misses 100 ms. The mean time from a frame's execution to its commit went from 7 to 24 ms, and the storm's signatures and replay share
the machine's cores with everything else, so it is not known how much of that separate machines would show. Holding a line that is behind to 160
transactions a frame gave 133 and 100 ms on a busier machine and cost the storm a quarter of its rate, so it was dropped.

`check` reported `delayed` in two of four checked runs of `surges/storms.toml` on the busy machine, both in the first window of the storms, when a tenth of the payments waited
over 128 and 182 ms. Four runs with the builder's stages sampled did not show it, and the cause is not known. The check allows for a slow gateway, but cannot
see a stalled disk or a descheduled builder. Eight later runs did not show it either. In the slowest, at a load average of 400, the mean time to commit a frame
rose from 14 to over 100 ms for seven seconds, while the wait before execution stayed near 12 ms. That points at the log or its disk, and not at the lines.

For a general surge, a one-thread builder got `overload.toml`'s mix with a tenth changed to 500,000-gas burns, at 4,000, 16,000 and 4,000 a second.
A run at 7,000 had served 5,100-5,700. In the surge it served 6,300 a second: all of the pool's, and 24% of both cross-chain and other traffic.
Refusals' p99 was 2.3 ms and the slowest took 9 ms. The next window was served in full, the one after lost 2% while a compiler was running, and `check` found nothing.
The builder's memory rose from 153 to 261 MiB and then stayed flat.

What is accepted during the grace is served late, by about half a second for each multiple of capacity. `surges/overload.toml` offers
costly work at over ten times a one-thread builder's capacity, and its slowest receipts take 11-13 s. A shorter grace for steep growth would cut that, but
a cold standby's first moments look the same, so it was not built.

Three hundred transactions a second at the gas cap, spread over 64 chains, were refused alone, and the payments' median stayed near 12 ms.
But the same accounts sent both, and a payment waits behind its own sender's burn: their p99 was 7-15 s.

## When the machine itself is the limit

`overload.toml` as it stands offers 120,000 a second, and with every role and the generator on one otherwise idle 32-core machine it
is the cores that run out. The gateways' queues stayed short while clients waited for seconds. Their sockets held megabytes of unread requests, and
the threads that read them ran for 27% of the time and waited for a core for 57%. Signature recovery had the same priority, so it kept the intake
short, and the intake's length is what starts refusals. Once a socket had been silent for a second, the generator resent everything to the other gateway.

One release run each. The host withheld some CPU from all of them, and least from the last, which flatters it.

| Design | Receipts a second in the surge | Their p99 | Unanswered | Violations | Median wait normal after |
|---|---|---|---|---|---|
| Before (c9d07d4) | 70,000 | 9-10 s | 972 | 982 | About 10 s |
| Eight reading threads, and refuse the sends of a socket that has not run dry for 700 ms | 66,000 | 31 s | 80,656 | 59,734 | Over 15 s |
| That, and recovery at niceness 8 | 80,000 | 18 s | 8,439 | 8,441 | 12 s |
| Eight reading threads, and recovery at niceness 8 (kept) | 98,000 | 1.5-3 s | 0 | 3 | 1 s |

We expected the socket rule to be the cure. Our guess at why it did harm is that refusing all of one socket's sends makes that gateway look
silent, and what is then resent is in doubt, so it is retried however often it is refused. The three violations that remain are `slow-refusal`: refusals took 80 ms at the median and
1.9 s at p99. The next section has what cured that.

## Where late refusals spent their time

We expected the cost of a refusal to matter most. It was waiting that did, in four places.

| Cause | How we knew | Change |
|---|---|---|
| A socket was not read while it was being written, and the kernel could hold 4 MB of receipts ahead of a refusal | By reading. On separate machines, receipts of 2.9 KB filled a link and its clients fell 46 s behind | Both directions are independent, errors go first, and the kernel holds 128 KiB (f825d0a) |
| Recovery threads, at low priority, took the lock that every refusal needs | By reading | Ordinary tasks carry chunks to them |
| The generator read 128 replies from a socket in a turn, which is tokio's budget, and sent up to 256 | By reading | It reads what is there |
| `parking_lot`'s waiters yield their core, and on a full machine get it back milliseconds later | The gateways' tokio threads ran on 4.2 cores and waited for 10.8, while 3.4 were idle. A gateway at 30,000 a second called `sched_yield` 5,000 times a second, 95% of them for the pending lock | The standard mutex, and waiters are woken outside it (f829ee4) |

`overload.toml` with fresh seeds, release, on an otherwise idle 32-core machine, every run checked. The first three changes were not measured apart, and the last
row also has other roles' improvements.

| Version | Served a second in the surge's first 10 s | Refusals' p50 | Their p99 | Violations |
|---|---|---|---|---|
| The first three changes, two runs | 93,000 and 106,000 | 69 and 53 ms | 420 and 649 ms | 0, but only because status polls were slow too |
| The same with every node at a lower priority than the generator, two runs | 110,000 and 112,000 | 29 and 28 ms | 211 and 219 ms | 0 |
| That, with chain nodes lower still, two runs | 111,000 and 113,000 | 26 and 23 ms | 148 and 134 ms | `backlog` in one |
| All four changes and no such priorities (kept), three runs | 110,000, 112,000 and 107,000 | 16, 10 and 12 ms | 111, 74 and 87 ms | 0 |
| The same with nodes below the generator, while the host withheld 3.6 cores, one run | 91,000 | 26 ms | 153 ms | `backlog` |

Lowering chain nodes makes receipts quicker by leaving verification further behind, so it was dropped. Favouring the generator would help only `bench`.
The `backlog` runs show what is still open: in this surge verifiers get about 4 of the 11 cores that they need, and nothing refuses on their behalf.

One gateway confined to four cores, with the other roles kept off them, served at most 36,900 a second on a ramp from 30,000 to 54,000. Offered three times that for
20 s, it served 34,600 and 41,900 in two runs, in the second of which every role's CPU time was an eighth lower. Refusals' p99 was 53 and 29 ms, cross-chain traffic had the same share as
the rest, and the next 10 s were 99.9% served. On one core, `tests/gateway-bound` served 81% of the capacity that it had estimated.

Two mistakes on the way:

- **One meter for all of a socket's replies.** After a reorg, clients fetch their receipts again. That filled the link for seconds and got 22,717 new sends refused. Reads now have a queue of their own.
- **A busy lane starved on a slow gateway.** Its line is served in one turn of six, and was held to 30 ms of that service. With turns further apart, each window
  shrank it again: in a test it got 166 of 32,000 places. A turn with no room for a line no longer counts against it. Sends that had been refused for their age also stayed in the line.

## When every chain node stops

At 1,000 a second with slots of 500 ms, all four chain nodes were stopped for 52 s. One run each, on a crowded machine.

| Version | They were | Seconds with slow refusals |
|---|---|---|
| Before | Killed | 17: until the log closed, each send waited 3 s for its keys |
| A chain that was just given up on is asked once | Killed | 4 |
| The same | Paused | 16, because each read takes its whole timeout to fail |
| And after 1 s more nobody waits for it (kept) | Paused | 9 |

No send was left unanswered in any of them, so the audit's `silently-dropped` was not reproduced. One way to it was found by reading and closed: what was in the pool when
the log closed stayed there. A closed builder also gives gateways an allowance of zero, since its own refusals can be stuck behind a frame that the log will not take.

## Nonces

A gateway refuses before it knows the sender, so it can refuse nonce *n* and take *n* + 1, which then waits 5 s for a retry. The refusal is so quick that
few senders have a second transaction on its way: 46 of 570,000 refusals in the stampede were of this kind. For its own rare refusals the
builder remembers each sender's lowest shed nonce and refuses later ones at once, and always takes a nonce that waiting transactions need.

Memory is bounded apart from all this: the pool by half of `cache_mib` (256 MiB at least), one sender by 16,384 transactions, keys being
fetched by 262,144, and refusals that wait for the log by 131,072.

## Fairness, and a mistake

Senders take turns in order of arrival, up to 64 transactions a turn. At first a sender with more went to the back of
the line. That is fine while the line is one frame long. With seconds of backlog after a reorg, the busiest senders got
64 transactions for each pass through the line, far fewer than they sent. They now have a line of their own, which gets
up to a third of each frame.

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
