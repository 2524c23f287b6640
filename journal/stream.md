# Taking the leader off a frame's path

## The problem

With shares, a frame waits for no particular voter but the leader. A bare probe on rented machines put that at 5.6 / 24 ms (p50 / p99) at 40,000 tx/s,
against 4.1 / 8.6 when the first majority tells the gateways. So voters should acknowledge straight to those who give receipts.

The crate `commit` has that protocol as cores with no I/O, and a model that runs them. **The nodes do not use it yet,** apart from `Evidence` and `Lease`.

## The protocol

1. A Raft entry **opens** a stream, which names one process of each voter that is up.
2. The builder sends every frame and seal to every voter. Each item has a place: epoch, branch, slot and index. The ledger's place only rises.
3. A voter **echoes** the first digest that it hears for a place. That can ride on the share that it passes on anyway.
4. It **accepts** an item that a majority of the named processes has echoed, and that its ledger would take next. It syncs a record and the body side by side, and acknowledges.
5. An item that a majority has acknowledged is **chosen,** and has receipts. The leader proposes what it has accepted, so the ledger follows a few milliseconds behind.
6. While a stream is open, the ledger refuses all else that would move its tip or change its voters. To **close** it, the leader stops the members and asks for their tails, has the ledger take the longest, and commits the close.

Closing serves takeovers, reorgs, restarts and changes of voters. The same survey without the stop brings the ledger up to every receipt, which a linearizable read now needs.

## Why it is safe

- **One item for each place.** A process echoes once, and two majorities of named processes meet. So tails differ only in length, whatever the builder sent.
- **A survey meets every choice.** Its answers are [intact](witnesses.md), or all. So they include one that acknowledged, and has not forgotten. A voter that the stream leaves out counts as proven, since it acknowledged nothing.
- **Nothing more is chosen after a stop.** A stopped process accepts nothing more, and a restarted one is not named. So no stop need be stored.
- **A restart counts for what its disk showed.** Each start stores its evidence. An answer has the weakest since the named process's own start, and is suspect if that is missing.
- **The ledger takes whatever was accepted.** Each check gives the same answer at any later entry:

| What the ledger checks | In a stream |
|---|---|
| Epoch, holder, branch, the hash before, the parts, the slot's gas | The acceptor, on its own copy of the tip. Only the stream moves that. |
| `max_unfinal_slots`, and the slot that a seal names as verified | The acceptor waits until its ledger allows it. Finality only rises until a reorg, which must close the stream. |
| A seal's settings | The same. The ledger forgets old ones, so new settings close the stream too. |
| A seal's time | Each acceptor, by the network's time. Today the leader does that alone. |
| The redo cursor, and pauses | Nobody, as today. The ledger clamps the first, and builders obey the second. |

A reorg therefore lists every chosen frame, and redoes it. Acknowledgements can still reach a gateway later, so receipts need [their lease](bugs/N713-revoked-receipt-after-its-reorg.md).

## Designs that lost

| Design | Why not |
|---|---|
| No echoes, and the longest tail wins | One voter answers X, two answer Y, and two are silent. Either may be chosen. The leader could also propose its own Y while X had receipts. This is Fast Paxos's collision, whose usual cure is quorums of four in five. |
| A restarted voter never counts | Every power cut would need every voter, or an operator. |
| It counts once Raft trusts it | It has then caught up with Raft's log, but not with the stream. A second start would show nothing against it. |
| A fence in Raft before the survey | Stopping is always safe, so that round buys nothing. |
| Seals go only through Raft | The next slot's frames would wait a Raft round, every 2 s. That is about 1% of them, and so the p99. |
| Frames stay out of Raft until their seal | Feeds, indexes, refusals, bookmarks and restore would all change. It saves only the leader's work on headers. |
| Reads stay as they are | A client could have its receipt, and then read a ledger without it. |

All of these fell on paper, while the invariants were being written. The model found no flaw in the cores as first written. It does confirm the first and third, as `NoEchoes` and `LastStartOnly`.

## The model

It keeps every message for ever and lets each take effect at any time, so it covers loss, repeats and changes of leader. It takes Raft, and the rule that bodies come before entries, on trust.
In every state it checks that each receipt is synced on a majority and will reach the ledger, that no survey would miss one, and that the stream could close.

| Scene, with three voters | States | With `MODEL_DEEP=1` |
|---|---|---|
| Two frames | 45,483 | The same |
| A takeover, or a reorg, and a second stream | 10,361 each | 61,873 each |
| A second stream for the same builder | 1,605 | 8,016 |
| A voter joins or leaves | 5,249 | 51,475 |
| A restart, in a stream that may leave out a voter | 18,322 | The same |
| An old disk: a copy, a snapshot, or a clone whose original runs on | 41,585 | The same |
| A builder that sends two valid frames and an invalid one for a place | 28,833 | The same |
| An old disk and a restart | 36,081 | 1,141,133 |
| A power cut and an old disk | 5,837 | 353,465 |

Each has one frame for each epoch and branch, unless it says two. In CI only a scene's first stream is stopped, and in the last two none is. `MODEL_DEEP` stops one more. A voter hears echoes and applies the ledger only when that makes it accept something. The lease has a model of its own, of 37,775 states.

Storms have four to six voters, deliver each message alone, and mix all the faults. A real writer and learner take part, and must finish once the faults end. CI runs 500 of 6,000 steps. A run of 30,000 passed, with 135,924 streams and 48,717 frames given early.

All 18 planted bugs in `model/mod.rs` are found, each within nine moves, or by a storm for the three that need a faulty builder and more. Together the tests take 23 s of CPU.

`stateright` would have done the search. But it turns on random seeds in `ahash`, which the nodes link through revm, so the search is 30 lines of our own.

## Wiring it in

The stream is a fast path in front of today's ledger. With none open, Raft orders items as it does with shares. So the answer to any trouble is to close the stream.

| Where | What |
|---|---|
| Ledger | A `Register`, and commands to open, take and close. It refuses a takeover, a reorg, a whole rejection, new settings, a new history, a change of nodes and a plain append while a stream is open. Its checks of frames and seals take a tip, so that `admit` shares them. |
| Voters | An `Acceptor`. Its records go in Raft's journal, whose place in `/dev/shm` then covers them. A start is recorded after the rejoin's survey, and before the disk is adopted. |
| The leader | It keeps a stream open that names the fit processes. It proposes a builder's items once it has accepted them, and closes the stream if that takes long or another command needs it. `GetStatus` surveys beside its read of Raft. |
| The builder | It offers each item to every voter. With `Writer`, its window no longer waits for the leader. Its follower stays on the ledger, since refusals name an index there. |
| Gateways | A `Learner` in the follower gives a chosen frame with the index unchanged. The ledger's notice then becomes a heartbeat. A send's own copy needs no confirmation but the lease. |
| Power cuts | A new history closes the stream first, by the same four of five. After a vouch any majority will do, since the log begins a new branch. A farewell must name the voter's tail. |
| Restore | It reads the voters' records too. Otherwise it would void the last few milliseconds of receipts without listing them. |

Commit 266d5b04, which is in the history and not applied, does most of that. Only its form on a draft of the shares has run, in the simulator and at a light load. It lacks `Writer`, the farewell's tail and the restore. Nor can an operator yet vouch for a stream whose members die between the voters' check and its closing. In a cluster of five voters, gateways had 30 of 34 frames ahead of the ledger. Its speed has not been measured.

Reads pay for this. Each waits for the frames in flight to reach the ledger, and costs the leader a second round of calls.
