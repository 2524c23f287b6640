# Frames share the ledger's entries, and what else the log, verifiers and chain nodes spend

## The problem

With [the stream](stream-on-one-machine.md) the log took 66 µs a transaction, verifiers 80 and chain nodes 46. The aims were 45, 60 and 35. **None is shown to be met,** and verifiers and chain nodes are unchanged.

## The profile

A release build of 3f8c2521 served about 9,000 tx/s of `tidewater.toml` on a very crowded machine with IFMA. These are shares of each role's samples.

| The log | % | Verifiers | % | Chain nodes | % |
|---|---|---|---|---|---|
| First touches of memory, mostly as the cache of bodies fills | 17 | Execution | 39 | The trie, with its buckets | 26 |
| The rest of the kernel: sockets, wake-ups and syncs | 21 | Signatures | 20 | Reading blocks | 18 |
| BLAKE3 | 7 | Unpacking parts, in two passes | 13 | Serving and asking | 17 |
| Tagged messages, with their first touches | 13 | Witnesses and the index of writes | 8 | The index | 9 |
| Checking and encoding archived records, likewise | 9 | | | Writing witnesses and blocks | 7 |
| Polling a voter's upkeep, and its acceptor | 5 | | | | |

Some of the log's rows overlap. With three voters, a frame is about 45 messages and 9 syncs, of which its entry in Raft is 10 and 3. I had expected hashing headers and rebuilding bodies to matter, and they are 1 and 2%.

Signatures and execution alone put a verifier's floor at about 33 of the 56 µs that it took here. A chain node's is about 25 of 50: the trie, one reading of each block, and the index.

## What changed

None of these was timed, because no quiet machine was free.

| Change | Gain alone |
|---|---|
| While a stream chooses the frames, those that come while a proposal is on its way share the next, up to four. A seal or a flush does not wait. | With a frame every 3 ms and hops of up to 4, the log's simulation needs at most half as many entries. In `flotilla-sim --costs` messages and syncs did not fall, presumably because its commits end between frames. |
| An archived block is checked in place, and its encoding is sized once. | With the next row, 5% of the log's allocations and 2% of its copied bytes, in one seed. |
| The acceptor has its own task, and a follower no longer wakes at each change of Raft's metrics. | At most the profile's 5%. |

The first gains only where a commit outlasts the gap between frames, as on separate machines or a saturated one. No receipt waits longer. A refusal or a standby can wait one more commit, or three frames if that is sooner.

## Three tests that depended on their seeds

Any change to the log's calls gives each seed other faults. No promise broke in these.

| Test | What it met | Now |
|---|---|---|
| `a_leader_that_lacks_the_bodies_of_committed_entries_still_serves` | A proposal reached the old leader just as the test cut it off, so only that had the entry, and the log rightly waited. It failed 3 seeds of 200 before. I first blamed a frame in flight. | It first lets the stream close and the archive catch up. Either wait alone still failed 2 seeds in 100. |
| `promises_hold_through_storms_of_faults` | Emptied voters waited for a builder that had kept running, but had never heard the log. That looks like one that has just started. | The judge allows that one case. |
| `promises_hold_through_storms_on_a_large_log` | It wanted 20 runs of 40 to reach paths that about half do. | It wants 20 of 64. |

## What was not built

| Option | Why not |
|---|---|
| Propose only every 20 ms | It would save most of Raft's share on any machine, by making refusals wait. |
| One runtime thread for a voter | It [saved 7 µs](runtime-threads.md), but I estimate that thread would be nearly full flat out. |
| Relays with no answer | That is 6 messages of 45, but the answers bound what a slow voter is sent. |
| A verifier keeps each part's table from its first pass | About 2.5%, for more memory in a full slot. |
| Witnesses joined with one copy less | Under 1% of a chain node. |

What each of several hundred chain nodes spends whatever its share was not profiled. At 600 tx/s, each of 32 took about 19 ms a second. That rate would make over 200 of the full size's 523 µs.

## A pause that did not repeat

At [the full size](full-size-with-shares.md), receipts seemed to pause for 0.6 s when a voter that did not lead lost power. I expected a reader that followed that voter alone. But no receipt depends on one: shares and extracts have a spare, and only followers of records use a single voter.

With five voters, two full and two sending gateways and 5,000 tx/s on a crowded machine, a follower was paused twice and cut off twice. The longest gap in receipts was 129 ms. In the log's simulation no receipt or read takes over 30 ms from the instant of such a fault (`nor_does_another_voter_that_dies_or_falls_silent`).

The likeliest cause is the measure. For a fault that is marked by hand, the report counts from `start` to the first receipt of a send made after `applied`, so it includes the time that cutting the power took. That run's history is gone, so this is not shown. Two other voters' hosts were also withholding half of their cores, and with one dead, every majority needed one of those.
