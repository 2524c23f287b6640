# Why the builder is six times slower in a cluster than its engine alone

The engine does 248,000 tx/s on warm state. The first cluster with it did 25,000. Each row below is one run of
`workloads/tidewater.toml` at 40,000 offered on a 32-core virtual machine, and the hosts vary, so only large steps mean much.

| Commit | Change | Served |
|---|---|---|
| `f20d9f4` | The baseline | 10,100 |
| `a6a6385` | Parallel engine; frames 8 ms apart; one batch of cold reads a frame | 24,700 |
| `1adeed5` | Transactions that fell back to the machine cut from 4.5% to 0.6%; the view's table updated in parallel | 26,700, on a host that stole time |
| `1adeed5` with `MIMALLOC_PURGE_DELAY=-1` | The allocator keeps freed memory | 39,900, p99 231 ms |
| `7189748` | That by default; fewer threads for verifiers and chain nodes beside a builder | 26,200, 34,400 and 33,100 over 30 s |
| `9023baa` | The same code on the write path, on another machine of that size, for 120 s | 39,980, p99 137 ms |

## Where the execution thread's time goes

From the builder's counters in the fourth run, when the thread was 95% busy:

| Work | Wall time for each included transaction |
|---|---|
| The engine, offered 1.67 transactions for each included, because of cold misses | 12.6 µs |
| The pool, and applying writes to the view | 6.6 µs |
| Admission, installing fetched keys, confirmations | 4.5 µs |

**That one thread was the next bottleneck.** Nothing on it overlaps: the engine's workers idle while it does the other 11 µs.
Those alone cap it near 90,000 tx/s. To reach 200,000, finding a transaction's keys has to move off this thread, before admission,
and applying frame n has to overlap executing frame n + 1. [Executing each transaction once](executing-once.md) says what came of both.

## What we got wrong

- **The view's table.** Writing and filling it were the largest items in the thread's profile, so we split both over eight lanes.
  The two rows outside the engine were 12.3 µs before and 11.1 after, on different hosts. That is within the noise; we have not shown a gain.
- **The allocator.** Clearing fresh pages showed in the builder's, gateway's and verifier's profiles, and one pair of runs went from
  26,700 to 39,900 with purging off. We took that for the cause. But the slower run also lost 34 s to its host and the faster 2 s, and the
  next three runs, with purging off, were in between. A second pair, on a busy machine, gave 27,600 and 30,700. The setting
  probably helps, by much less than it first seemed. It costs memory: a node stays at its peak.
- **Bursts.** The p99 rose and fell with the 2.5 s slot, when verifiers and chain nodes all wake at once. They now have fewer
  threads, and verifiers a lower priority. The worst steady p99 was 263 ms before and 143 ms after, on different machines.
  Verification then reached 2 slots behind, which is the limit.

## Memory that has already been touched

A redo or a backlog takes hundreds of MiB at once, and in gateways the first touch of fresh memory was [a fifth of a redo's time](redo.md#speed).
On this kind of virtual machine a first touch in 4 KiB pages took 3.5 ms for each MiB, and a second 0.003. Thirteen minutes and several
clusters later a first touch took 0.4, probably because the host had backed that memory by then.

| Option | Verdict |
|---|---|
| Only keep what is freed | Already so. The first burst still pays. |
| Touch a fixed amount at the start | A laptop would pay it for each of seven idle nodes, and a growing cache would use it up. Not built. |
| **An idle thread touches free memory, up to a third of the process and 1 GiB, whenever the process has grown** | Built in `40c162c`, for builders, gateways and log nodes. |

Its author left no figures or reasons, so this section was written afterwards from the code. These runs took turns on one 32-core machine:
the mix of `three-failures.toml` at 20,000 tx/s for 35 s, with a 3-slot reorg at 21 s that revoked 158,000 to 192,000. None had a violation.

| | With headroom | Without |
|---|---|---|
| Recovered, s | 3.62, 1.29, 1.55 | 1.16, 1.89, 1.39 |
| p99 wait in the reorg's 10 s, ms | 1,813, 367, 370 | 434, 631, 512 |
| Builder, MiB | 1,803-1,987 | 1,167-1,208 |
| Gateway, MiB | 2,058-2,128 | 1,336-1,362 |
| Log node, MiB | 953-967 | 658-701 |

**It costs half as much memory again, and these runs show no gain.** They do not rule one out. The first was slow throughout, and was
probably the only one on memory that the host had not backed, which is the case that headroom is for. A fair test needs a fresh machine
for each run, and was not made.

As first written it ignored how much memory was free, so it could have got a node near its limit killed. It now stops when the machine, or
any control group that the node is in, is half full. That is tested on made-up files, and not in a real container.

**It has been removed.** It never showed a gain, and it made the gateway's bound on what clients hold [half as large again](sharing-a-gateway.md).
