# Feeds for many users, and history for anyone

## Feeds

Each live subscription woke at every frame and read all its logs, so a gateway allowed 1,024. At about 100,000 logs a second, 100,000 such subscriptions would need 10^10 comparisons a second. The necessary work is one decoding for each log and one write for each match: by estimate, about one core at 40,000 tx/s.

An index that only wakes subscriptions was not built: each would still scan whole slots when it joins, resumes or meets a reorg. Instead, subscriptions at one place form a cohort with one cursor and an index of filters. Cohorts merge when they meet, and a slow member leaves with its cursor. Checkpoints give a quiet user a recent block to resume from.

These 20 s runs shared a saturated machine, and all missed the conditions. In the first three the gateway got under one core, so they do not show its capacity. `check` found no skipped or wrong log in any.

| Sockets | tx/s offered | Reads a second, served of offered | p99 from send to push |
|---|---|---|---|
| 17,000 | 20,000 | 673 of 100,000 | 37 s |
| 12,000 | 8,000 | 15,182 of 30,000 | 11 s |
| 16,000 | 15,000 | 3,402 of 100,000 | 22 s |
| 16,000 | 3,000 | 10,000 of 10,000 | 714 ms, against 859 for receipts |

The first run spent about 16% of the gateway's time refusing connections, as each refusal scanned all the others. In the first two, queued reads also shared threads with sends. The last two runs have counts by address, and a runtime for sockets that only read. Neither change's gain has been measured.

## More reads than a gateway can serve

After a reorg [on separate machines](ceiling-on-machines.md), a gateway refused about 190,000 reads a second, and in the end served under 1,000. Its runtime's four threads were busy with refusals. A read waits for the runtime about seven times, and each wait lasted a 2 ms turn of every busy socket. This is receive livelock.

On two shared cores, offered 200,000 reads a second, with one noisy run each:

| | Served a second |
|---|---|
| Before | under 1 |
| Refusals that allocate no future and start no task, and an ordered queue of jobs | 20,000, with almost no calls or cold keys |
| Also, one socket for each thread takes in a burst, and then lets other work run | 43,000, of all kinds |

The guess that cheap refusals alone would do was wrong: one still costs about 5 µs, against 14 for a read. The queue of jobs was not timed alone. Refusing by waiting time was not built: at those costs, half as many reads again would lose a third of the capacity. So what a gateway has no time to parse waits in the busy sockets' own connections.

These ran alternately on a quiet 32-core EPYC without IFMA, with Tidewater's mix, 100,000 users, no cold state and 1 s slots. One 8-core gateway had all the readers and a third of the sends. The histories were not checked. Served reads include those answered in the 5 s after the load, so the second case's are no sustained rate.

| | 62dfc140 | With all three changes |
|---|---|---|
| **16,000 sockets, 100,000 reads and 40,000 tx a second, for 15 s** | | |
| Reads served, % | 75, 95, 89 | 98.7, 99.5, 99.6 |
| Reads' p50, ms | 342, 144, 215 | 210, 151, 185 |
| Pushes' p99 | 706, 241, 340 | 168, 133, 182 |
| Receipts' p99 | 155, 44, 42 | 57, 38, 45 |
| Peak memory, GB | 2.2 | 2.2 |
| **4,000 sockets, 600,000 reads and 10,000 tx a second, for 6 s** | | |
| Reads served, % | 34, 56, 56 | 76, 83, 74 |
| Reads' p50, ms | never; 2,090; 1,989 | 4,363; 3,896; 4,577 |
| Pushes' p99 | 7,108; 1,828; 2,067 | 71, 70, 87 |
| Slowest receipt | 3,726; 4,267; 4,994 | 195, 255, 202 |

The cost is that the busy sockets wait twice as long. HTTP requests, and reads on sockets that also send, take no such turns and share the senders' threads. The reorg has not been repeated on separate machines.

A read's 20 s also ran while it waited for its own client. On one core, 80 of a socket's 100 large receipts timed out. Stopping the clock would let slow clients keep the gateway's turns, so such a read gives up its turn and starts again.

## The follower

It keeps its chains' whole state, makes each block's witness, and runs the verifier's replay, so it does not depend on witnesses that the network prunes. It serves its store through the gateway's own methods, which needed five kinds of lookup; a second implementation of the API would have drifted.

One thread inserted all of a slot's rows, at 23 µs a transaction, while the rest took 10 µs on eight cores. The rows are now sorted and written to four databases at once, and those two changes were timed only together. On 8 cores of the machine above, the 660,000 transactions of those runs took 21.8, 22.0 and 22.2 s before, and 16.9, 16.6 and 17.6 s after: from 30,000 to 39,000 a second. Peak memory rose from 1.0 to 1.3 GB. Nothing larger has been run, so flat memory and lookups among 100 million transactions are not shown.

For proofs, it keeps each past root of a chain's 1,024 top subtrees, and rebuilds only those that hold the keys. That adds at most 1,024 rows a block. A proof took 7 to 10 ms there, and a balance or a page of an address's transactions about 1 ms. A proof's time grows with a thousandth of the chain's keys.

## What readers cost the log

Each read waits for a round that asks the leader for its position, and the leader asked every voter for each such request. A gateway had four rounds in flight with no gap, so its readers took 1 to 2 of the log's cores, and each further gateway as much again.

Rounds are now shared at the leader too, and at both ends a crowd's start at least 1 ms apart. So the voters see at most 1,000 a second, however many gateways there are. A lone reader's round still starts at once: a gap for all would have capped a client that reads in a loop at 1,000 a second.

These are `eth_getBalance` over HTTP on three voters, in turn, in a lightly optimised build on a saturated machine, where the client was the limit. The idle log took 0.24 cores in both.

| | Before | After |
|---|---|---|
| 64 readers: the log's cores | 0.91, 0.92, 0.85 | 0.66, 0.63, 0.62 |
| Reads a second | 7,521; 7,705; 6,250 | 6,771; 7,006; 6,367 |
| One reader: the log's cores | 0.80, 0.80, 0.77 | 0.80, 0.75, 0.77 |

A crowd's reads wait up to a millisecond longer. Answering from the leader's lease was not built, since a paused machine stops the clock that the lease counts on.
