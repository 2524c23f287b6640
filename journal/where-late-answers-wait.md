# Where late answers wait

## The problem

`makers.toml` and `pile-up.toml` [failed `check`](stream-on-one-machine.md#makers-and-the-pile-up) on limits of time. We cut their histories into seconds, and laid each role's CPU and timers beside them. All runs had 32 quiet EPYC cores and the `quick` profile.

**A wrong guess:** that the generator was late. It was at most 66 ms behind, and usually under 20.

## The makers' surge

At 245,000 a second, both gateways kept their four runtime workers busy. Nearly all refusals were made on admission, but each is screened first, which takes about eight hand-offs between tasks. Each waited for a turn of a dozen busy sockets.

A socket that is being refused now moves to a runtime of its own, which sleeps otherwise. Giving the node's runtime more workers would cost [3 to 10% of CPU](runtime-threads.md) when calm. Each row has the surge's first six seconds, after 15 s of calm.

| Threads for refused sockets | Three quarters of refusals, ms | The screen's mean | Served, thousands | Longest outcome | Cancels lost |
|---|---|---|---|---|---|
| None | 55 to 221 | 30 to 120 | 60 to 88 | 1,149 | 539 |
| 4 | 40 to 95 | 17 to 29 | 55 to 117 | 827 | 421 |
| **8** | **34 to 57** | 17 to 27 | 62 to 112 | 782 | None |
| 4, and windows that close 100 ms sooner | 35 to 53 | 17 to 26 | 59 to 105 | 815 | None |
| 8, and the same | 35 to 52 | 19 to 23 | 60 to 126 | 826 | None |

These are single runs. Closing sooner gained nothing, and would refuse in shorter hiccups, so it was dropped.

The whole workload then still had two slow seconds, which short runs had hidden because their index was empty. That was [N1131](bugs/N1131-a-surge-read-the-whole-index.md), whose fix has not been timed at this size.

That run also let 23 of the surge's 25,000 cancels expire, all in one second, and refused none for load. We did not find where they waited. One suspect is that on a shared machine a seal's work has the same priority as the builder and reads of state.

## The makers' reorg

The book is owed until the redo ends, so a send with 250 ms to run must expire meanwhile. But those refusals took 4 s. The builder held each because the redo had a higher nonce of its signer, under another key. The maker ran out of keys, and lost every send for 2.6 s after the redo.

A refusal is now held only if the redo writes its key's word. That tail fell from about 7,000 cancels to 3,500, in one run each.

## The pile-up

It still fails, and no rule for who waits can mend it. The redos are too slow.

| Episode | Revoked | Redone a second | Takes, s | Needs | So |
|---|---|---|---|---|---|
| Two reorgs and a pause | 300,000 and more | 20,000 to 150,000 | 6.5 to 8.6 | | Some refusals take over 2.1 s. |
| A reorg and a takeover in the surge | 650,000 | 20,000 to 50,000 for two seconds, then 45,000 to 125,000 | 8.7 to 10.6 | 7.5 s | The next window serves 80,000 to 129,000, and `collapsed` asks for 160,000. |
| A rejected record | 300,000 | 30,000 to 45,000 | 8.3 to 9.6 | 4 s | Its window serves 135,000 to 175,000, and `no-recovery` asks for 190,000. |

- The last runs into the gateway's partition, and a send that is with that gateway can have no outcome until it has caught up. If it also runs into the next reorg, that redo is checked too, and both take 20 s.
- A checked redo keeps the sequencer 90% busy, at about 17 µs a transaction. Its profile is flat: a third is the engine, a fifth cold keys, and a sixth joining the runs. It would have to be lent to workers as others are.
- A successor's first 40,000 go through its child at 20,000 to 45,000 a second, even after a rejected record, when no builder can have begun them.
- New sends take only 3 to 15% of the sequencer after a successor's first seconds. Clients fetch up to 225,000 receipts a second, and gateways then take 7 to 11 cores.

**Tried: holding each send by its own time.** A send is held only if the redo will end within 7 s of its reorg. "Hold each send for a redo that will end within its own time" counted from each send instead, and the next commit removed that. The first episode's window served 297,000 to 340,000 instead of 249,000. But the other two gained nothing, since the earliest sends took all the room, and 6,200 to 9,200 outcomes took over 10 s. Those runs also had the new runtime and [N1130](bugs/N1130-a-redo-with-no-forecast.md)'s fix.
