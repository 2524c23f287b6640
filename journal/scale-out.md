# Scaling out

Five steps: many processes on one machine, 40,000 tx/s on separate machines, the highest rate, one chain at 50 GB, and all 64.
`docs/performance.md` at `e3bcd87` has the results, and this entry what each step taught us. [All 64 at full size](five-hundred-nodes.md)
has its own. The machines are rented virtual ones, whose traffic crosses a user-space tunnel that costs CPU for each packet.

## What grows with the node count

On one machine we ran 260 chain nodes at 400 tx/s, so that fixed costs would dominate. Every chain node follows the log and reads its chains' part
of each record, and we expected the log to feel that first. Together the chain nodes used 2.8 cores, or 1% of a core each, and the
three log nodes 2.0. Waits were normal (p99 43 ms), and the check found nothing. We did not run the same load with few chain
nodes, so we cannot say how much of the log's 2.0 is theirs.

It missed what mattered. At 400 tx/s a round of cold reads touches a handful of nodes. At 40,000 it touches all of them, and that
brought the full-size run down. A test of node count needs the real rate too, or at least the real number of requests.

## 40,000 on separate machines

One run each. Waits are in milliseconds, and the p99 is that of the 10 s windows after the warm-up.

| Commit | Cores | Offered | p50 | p99 | What had changed |
|---|---|---|---|---|---|
| `ab87da3` | 42 | 10,000 | 37 | 119 over the whole run | Nothing: the code that had only ever run over loopback |
| `049d444` | 42 | 40,000 | 58 | 115 to 589 | [Keys fetched before admission](executing-once.md), [smaller records](record-bytes.md). Two verifiers fell 6 slots behind |
| `8a65522` | 62 | 40,000 | 40 | 61 to 94 | Frames start when their keys have come; a third gateway; 12 cores of verifiers |
| `8a65522` | 62 | 70,000 | 71 | 4% refused | The three 4-core gateways were full. The builder used 3.2 of its 8 cores |

We had expected cold reads to dominate the wait over real links. They were 2 to 3 ms. The log's commit was 16 to 25 ms, against 8 when
idle, because a 150 KB frame takes over 4 ms for each hop at 35 MB/s. [Followers now fetch bodies before the commit](log-transport.md).

## The highest rate

Three bottlenecks went before this step, each in its own entry: [executing each transaction twice](executing-once.md), which held the
builder near 40,000; [the gateway's one follower thread](gateway-costs.md), near 75,000; and [a body's extra hop after its commit](log-transport.md).
On 130 cores, with commit `c9d07d4`:

| Stage, p50 / p99 in ms | 40,000 (62 cores) | 70,000 | 110,000 |
|---|---|---|---|
| In the gateway, before the builder | 2.9 / 5.5 | 3.4 / 6.5 | 4.4 / 14 |
| In the builder, before execution | 7.7 / 18 | 9.1 / 21 | 15 / 560, start included |
| Execution | 1.5 / 2.3 | 2.2 / 5.2 | 4.2 / 13 |
| From execution to the commit | 16 / 24 | 20 / 32 | 32 / 68 |
| In the gateway, from the frame to its receipts | 1.6 / 3.5 | 2.5 / 5.0 | 5 / 24 |

At 110,000 nothing was full, but every stage had doubled. The builder's machine was 74% busy, a tenth of all its time in the tunnel, and the
gateways 52 to 68%. **The next bottleneck is the builder's machine as a whole:** 45 µs of CPU a transaction on 8 cores, shared between
execution, encoding and sending three copies of each frame. Alone, with no real network, it stops at 151,000 to 167,000. To reach 200,000 it must do less. The
candidates are to let gateways predict keys, and to let the log make its own copies. We did not try rates between 70,000 and 110,000.

### The clocks were wrong, and the check said so loudly

The first checks of both runs failed, the long one with 11,358 violations and 14 million reorderings. These were our first runs with several generators
on real machines. `load` assumed that their clocks agreed within 5 ms, and a round trip between them showed 47. With receipts taking 38 ms, one
generator's sends seemed to follow receipts that in fact came later. We set the error in the long run's two history headers to 48 ms, changed
nothing else, and checked again: no violation. We did not check the short run again.

Widening every time by the error makes the check blind to anything shorter, so a run with one generator is the stricter test of order.
The same offset made takeovers in the run with faults look like 63 ms, and we do not quote them. `--clock-error-ms` now has no default.

## One chain at 50 GB

Eight machines held two of its eight shards each: 12.2 GB, with the node pinned to one core and all but about 4 GiB of memory
taken by another process. We had feared checkpoints, which used to rewrite a whole shard. [They now go a tablet at a time](full-size-state.md).

Our first run, seven minutes at 12,000 tx/s, looked perfect and proved little: the metrics showed that no table had been rewritten yet.
A second, at 30,000 for four minutes, rewrote 11.5 GB on each of the two unwiped nodes that we looked at, which is about all of their state.
The p99 stayed near 48 ms, and memory at 1.2 GiB. One pass is not a long steady state.

## Placement: keep a chain's shards together

The first `plan` gave each shard to the least loaded node, and preferred a node with none of the same chain. That is right for a hot
chain and wrong for the rest. A node pays for a whole chain's genesis, and decodes the chain's whole part of every record, however few
of its shards it holds. With the first genesis code, two shards of two chains take 300 s to build, and two of one chain 208 s.

`plan` now deals an ordinary chain's shards in groups, as large as an even spread allows, and only `--hot` chains singly. We did not
time the two placements against each other.

## Timing faults that come from outside

`load` can kill only processes on its own machine, and the checker times takeovers from the history's fault notes. So a power cut
would have gone unjudged. We could have given nodes a "die now" call, but a process that exits is not a machine that loses power. Instead
`flotilla mark` adds notes afterwards. A good source for the times is a loop on the generator's machine that asks each node's
`/health` every 20 ms: the last answered request gives `start`, on the history's own clock, and errs toward a longer gap.

## From 70,000 to 160,000

We expected 80,000. The day before, the large cluster had missed the 100 ms limit at 90,000 with nearly the same code. Then a probe at 100,000 had a worst p99 of 61 ms.
**Most of that step is the machines.** A gateway's transaction cost 110 µs, where it had cost 164 to 172, and we had changed little in that path. The code's share is
[cheaper encoding](builder-in-a-cluster.md) and [bodies in thirds](log-transport.md), and we did not measure it apart on real machines.

| Commit | Cluster | Offered | Seconds | p50 | Worst p99 after warm-up | Note |
|---|---|---|---|---|---|---|
| `24bc8a2` | 132 cores | 100,000 | 60 | 26 ms | 61 ms | Not checked |
| `24bc8a2` | 132 cores | 200,000 | 50 | 35 ms | 104 ms | Not checked. Verification 3 slots behind |
| `24bc8a2` | 132 cores | **160,000** | 600 | 31 ms | 81 ms | Held, and checked |
| `24bc8a2` | 182 cores | 200,000 | 40 | 41 ms | 165 ms | Not checked. A cold start |
| `24bc8a2` | 182 cores | 200,000 | 40 | 29 ms | 56 ms | Not checked. The same seed again, so every key was in the cache |
| `37b9101` | 182 cores | 200,000 | 600 | 65 ms | | 2.2% refused. Checked |

The fifth row nearly fooled us. It said that 200,000 holds with room to spare, and it was a rerun of traffic that the builder had already seen.

**The next bottleneck is the builder's execution thread.** Over the last run it was busy for 575 s of 600, at 4.9 µs a transaction: 3.4 in the engine, 0.9 in the rest of
each step, and 0.65 on inputs. In the first two probes it had taken 3.4 in all. The builder's other threads left 3 of its 8 cores idle, and no other machine was over 61% busy.
More verifiers and chain nodes did bring verification back within 2 slots. To hold 200,000 that thread needs to be under about 4 µs on a slow machine too. The pool's work and the wait for
the engine's workers could overlap with the next frame, or frames of different senders could be prepared on a second thread. Neither is built.

Clocks drifted by up to 35 parts in a million, which is 21 ms in ten minutes. Setting them once before a run is not enough for a long one.
