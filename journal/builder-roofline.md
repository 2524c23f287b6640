# The builder's limits

## The question

The redesigned builder was slower than 0.5.0 in a redo (N931), flat out (N1072), at 100,000 tx/s (N960) and on four order books. Why, and how far is each workload from what the machine allows?

## How it was counted

Two sittings on 32 EPYC cores, in the `quick` profile, with Uniswap's bytecode and fresh seeds. The same build varied by up to a third between runs, so single runs show little. "Before" is 3f8c2521.
The builder alone is the `pipeline` example on 8 cores, where one frame in 200 was replayed serially and all were equal. Cluster runs were cut short and **unchecked,** but for one redo, which had no violation and no refusal.

A builder has two limits. **The turn** is the wall time that frames spend committing, one at a time (`flotilla_builder_turn_microseconds_total`). **The cores** are 8 divided by all its threads' CPU time, from `schedstat`.
Both are of the work as it is done today, learning included. The rates leave out the first 2 s.

```sh
pipeline --pin --gateways 8 --touch-mib 2500 --check-every 200 --users 300000 --rate 100000 --seconds 4.8 --reorg
```

## The roofline

| The builder alone | Thousand tx/s | Aim | Turn, µs; allows | CPU, µs; allows | What stands in the way |
|---|---|---|---|---|---|
| Tidewater | 177 | 400 | 3.2; 310 | 36; **222** | CPU: workers 20, of which encoding 6, and intake 12. No function has over 1.5 |
| Its redo | 208, 231 | 380 | 3.7, 3.5; 270, 286 | 31, 28; **256, 287** | Both. One second needs 21 µs and a turn of 2.6, with no time to start |
| `bots.toml` | 40 | 55 | 26; **39** | 145; 55 | The committer reruns 26% in full, and waits for the 15% that are postponed |
| `v3-rush.toml` | 105 | 100 | 8.4; **119** | 48; 167 | One pool's slices and hops |
| The game's first phase | 93 | 100 | 8.4; **119** | 45; 179 | The committer reruns 62% |
| `four-books` | 90, 82 | | 9.8, 11.4; **102, 88** | 49, 54; 164, 149 | One committer for four independent books |
| `launchpad` | 65 | | 12.6; **79** | 77; 104 | Half miss a key, and each is offered twice |
| `bundles`, in the first sitting | 8.5 | 30 | 111; **9.0** | 700; 11.4 | See below |

Tidewater is at four fifths of its limit, and 0.5.0 gave 187 beside it. The example keeps 12,000 in flight, which larger frames may now fill; that was not tested. Nothing here reaches the aim of 2.5 times, which needs 20 µs.

**Bots** are at their limit. A frame with postponed reruns cannot overlap another, so the turn includes the wait for its first drafts and for those reruns. A whole cluster has 40,000 only if its cores are as fast as these and otherwise idle. Even a free turn would allow only 55,000.

**Bundles** cannot have the engine's 30,000, which has every key in memory and allows 270 µs each. A builder spends 700: a bundle misses keys 0.8 times, since [no program predicts its nonce slots](hops.md#why-bundles-were-slow), and is offered 3.6 times. Over 200 µs are signature recovery. The sequencer's chase takes up to 44 more. A cluster's verifiers recover every signer again, on the same cores.

## Where a redo's time goes

About 350,000 were redone in a cluster at 40,000 tx/s, sampled every 250 ms.

- **Not the log.** At most 7 frames were unconfirmed, where 40 may be.
- **The turn,** at first. It took 6.5 to 8.6 µs in the cluster and 4.3 to 5.5 alone, and was busy for 60 to 98% of the time.
- **Then the machine.** It is at 26 to 27 cores throughout. A redone transaction costs all nodes and the clients about 190 µs, with the new sends that come meanwhile: gateways 58, the builder 39, verifiers 24, chain nodes 20, clients 20, the log 17 and the standby 9. So 380,000 need 2.3 s of 32 cores, and 1 s is out of reach on one machine.

## What was changed

| Change | Before | After | 0.5.0 |
|---|---|---|---|
| **A shorter turn.** A frame [writes back after it](builder-on-quiet-cores.md#writing-back-after-the-turn-built-and-removed) again, and the table that it hands on now copies nothing. Stale keys are loaded together. These were not timed apart | | | |
| A redo's turn in the cluster, µs | 6.5, 6.9 | 4.6, 5.0, 4.4 | |
| Redone, thousands a second | 110, 114 | 117, 138, 149 | 166, 151, 170 |
| The same, alone | 213 | 208, 231 | 214 |
| **Larger frames when short of CPU.** To join two or more, a frame needs 512 for each | | | |
| Executed flat out, thousands a second over 5 s | 74 | 92, 97 | 78, 80 |
| Transactions in a frame | 520 | 1,570, 1,560 | 850, 920 |
| The builders' µs; the log's | 55; 22 | 43, 43; 13, 13 | 46, 44; 15, 15 |
| **Helpers while frames keep up one at a time.** One frame that overlapped used to make all later ones do so | | | |
| The median wait at 100,000, alone, ms | 23.3 | 21.3, 19.7 | 20.2 |
| **Contended frames overlap, three at a time,** under load and while helpers would only draft | | | |
| `four-books`, thousands a second | 73 | 90, 82 | [85, 66, 80](builder-on-quiet-cores.md), on another day |
| **Helpers that sleep at once,** in place of rayon's | | | |
| Their context switches for 1,000 transactions, at 40,000 | 197 | 15 | 176 |

The last saved less CPU than we expected: helpers took 7.0 µs when they joined four frames in five, and now 6.3 to 6.9 for nine in ten or more. The builders still take 77 to 89 µs at 40,000, against 70 to 80. Most of that difference is the standby's.

In the first sitting, forcing three frames of 512 to overlap took `four-books` from 62,000 to 80,000. So the loss had been the committer's idle time between frames, and the schedule was not put back.

## What did not help

| Tried, in one run each | Result |
|---|---|
| Verifiers and chain nodes at idle priority during a redo | 134,000 a second against 99,000, but that host was a seventh faster at the time. Not built: in a surge [they starve](one-window.md#priorities) |
| Those at niceness 12 | 91,000 |
| A redo's frames of 512, with idle priority | 92,000, and the log took 29 µs |
| No hops on the order books | 59,000 against 62,000 |

## What is left

- **A redo is still 2 to 30% slower than 0.5.0's on one machine.** Its frames have 1,024 transactions, where those had 2,048, and the log, the standby and gateways take about 15 µs more. Doubling them would also double what a new send waits for, and was not tried.
- A successor's redo runs at a fifth to a half of the usual rate while its suspects are on trial.
- None of this has run on separate machines, where larger frames may lengthen the wait near the builder's limit.
