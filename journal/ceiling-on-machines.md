# The highest rate on separate machines

## The question
With small state, what rate does one 8-core builder serve, and which role limits it first? One machine cannot say: a whole cluster fills its 32 cores at 100,000. The smallest cluster that could reach 250,000 by today's CPU a transaction has about 200 cores. It also shows whether the changes to the commit shorten it on real links, before the full size is paid for again.

## The answer: the builder, near 100,000
Each of two clusters had 24 shared VMs of 8 cores: two builders, six gateways (one full), five voters, four verifiers, four chain nodes and three generators. They had 2 million users and no archive, and no run was checked. They took 157 core-hours, a third of it idle.

The builder limits first, with a third of its cores idle. Gateways used 4 cores each, and the rest about 2. So 20 million users were not tried.

These ran in turn on the second cluster, at 40,000 for 20 s and then at 160,000 for 20 s. Cells are the second window of each. Rates are three times one generator's, which reads about 2% high.

| Build | Served of 160,000, thousands | p50 at 40,000, ms | Worst class's p99 | Builder's µs a transaction |
|---|---|---|---|---|
| 734448e3 | 103, 120, 117 | 37, 31, 35 | 57, 51, 87 | 68, 62, 61 |
| 758ed651 | 88, 103, 95 | 33, 32, 34 | 55, 62, 58 | 78, 72, 74 |
| The same, with no [overlap](overlapped-loop.md) | 95, 85, 93 | 32, 33, 32 | 55, 83, 59 | 75, 76, 71 |

**758ed651 serves 16% less than 734448e3, in every pair. The cause is not found.** The overlap neither causes nor cures it. Untimed suspects are [the redo's tapes](redo-tapes.md), the engine's reading ahead, four runtime workers in place of two, and the shorter gather for cold keys. Other roles' CPU a transaction also rose by about a tenth, which the lower rate may explain.

## What the first cluster showed
- **Touching the cache's 8 GiB in the background did harm.** During it a frame's execution went from 2.2 to 7.8 ms at a steady 40,000, and 2% were refused. It was removed.
- **A reorg overloaded the lone full gateway for good,** in 734448e3 too. It refused 140,000 to 230,000 reads a second until the run was stopped, over a minute later. Those were probably lookups of revoked receipts, repeated at once.
- `game-season.toml` got 57,000, 54,000 and 50,000 by phase, with that background work still in.

## One machine disagrees
These ran in turn on 32 cores without IFMA. Its host was noisy, except in the last run of d876a516.

| | 734448e3 | d876a516 |
|---|---|---|
| Served of 150,000 for 15 s, thousands | 79, 91, 81 | 98, 96, 110 |
| Violations there, all of promise 8 | 0; 27,693; 37 | 37,113; 1,281; 0 |
| Redo of about 379,000, s | 4.4, 3.1, 3.1 | 2.6, 3.3, 2.1 |
| Refused in that run of three failures | 104,468; 727; 0 | 0, 0, 0 |
| p50 at 40,000, ms | 27, 22, 28 | 25, 25, 18 |

## Why is a rented builder half as fast?
Alone on 8 cores of a quiet machine, the builder shows no regression. The `pipeline` example served 163, 199, 182 and 195 thousand a second at 734448e3, and 222, 218, 208 and 202 at 07b100f5, in turn. So the question is one for rented machines: which of the threads' placement, priorities and thresholds decides the rate there? Fourteen machines with 92 cores are the fewest that fill one builder.

One build of 07b100f5 with switches (9368c333), without link-time optimisation, drew every setting below afresh every 2 s, during one unchecked run with 135,000 tx/s offered. Least squares over 73 windows gives each one's gain alone, with a standard error of about 2,000 tx/s. That removes the drift of a rented host, which separate runs suffer from. The cluster took 15 core-hours.

**It served 120,000 tx/s on average, at 46 µs a transaction.** So the 88,000 to 103,000 above was not a lasting cap, though 734448e3 did not run on these machines, and the earlier gap stays unexplained. No setting matters much.

| Setting | Thousands of tx/s | Kept |
|---|---|---|
| A core each for the engine's and the view's helpers and the committer | +4.4 | Yes |
| The same, with other threads kept off the committer's core | +4.2 | No |
| Encoders and decoders 10 nicer | +5.1, but nothing or a loss on the game | No |
| A core each for the runtime's workers; for its blocking threads | +1.2; −2.6 | No |
| No overlap | −2.9, and a median wait 38 ms longer | The overlap stays |
| No reading ahead | +1.6, which is 0.2 µs in the engine | No |
| Helpers stay until a call ends; are woken for 400 µs of work, not 1,000 | −1.8; +0.9 | No |
| The committer spins for a late chunk | −3.7 | No |
| The view's helpers start from 8,000 updates, not 3,000 | −4.3 | No |
| Two encoders, not three; batches of up to 512 decoded in place | +0.2; +0.2 | No |

Unpinned helpers waited in run queues for 13 µs a transaction, and ran for 11. That costs more where the engine does more. In a second run, `game-season.toml` got 57,000, 80,000 and 60,000 by phase, and the second row's pinning gave 11,300, 1,900 and 3,900 of difference. At 40,000 no setting moved the median wait by over 2 ms.

So a builder pins those threads, if it is alone on a machine with a core for each. With a whole cluster on 32 cores, neither pinning nor short time slices showed a steady gain on `tidewater.toml` or `bots.toml`, in three runs each. That trial was weak: its five variants took turns every second, which kept step with the slots, and its host was noisy.
