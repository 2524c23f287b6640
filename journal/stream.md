# Taking the leader off a frame's path

## The problem

With shares, a frame waits for no particular voter but the leader. A bare probe on rented machines put that at 5.6 / 24 ms (p50 / p99) at 40,000 tx/s,
against 4.1 / 8.6 when the first majority tells the gateways. So voters should acknowledge straight to those who give receipts.

The crate `commit` has that protocol as cores with no I/O, and a model that runs them. [The manual](../docs/design/log.md#streams) says how the nodes use it.

## The protocol

1. A Raft entry **opens** a stream, which names one process of each voter that is up.
2. The builder sends every frame and seal to every voter. Each item has a place: epoch, branch, slot and index. The ledger's place only rises.
3. A voter **echoes** the first digest that it hears for a place. That can ride on the share that it passes on anyway.
4. It **accepts** an item that a majority of the named processes has echoed, and that its ledger would take next. It syncs a record and the body side by side, and acknowledges.
5. An item that a majority has acknowledged is **chosen,** and has receipts. The leader proposes what it has accepted, so the ledger follows a few milliseconds behind.
6. While a stream is open, the ledger refuses all else that would move its tip or change its voters. To **close** it, the leader stops the members and asks for their tails, has the ledger take the longest, and commits the close.

Closing serves takeovers, reorgs, restarts and changes of voters. The same survey without the stop finds a place past every receipt, which a linearizable read now needs.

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
| A seal's time | Each acceptor, by its count of the network's time. |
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

The stream is a fast path in front of the ledger. With none open, Raft orders items as it does with shares. So the answer to any trouble is to close the stream.
Commit 266d5b04 was a first draft, which was never applied. These are the choices that differ from it, and the faults that showed why. The tests named are in the log's own simulation.

| Question | Chosen | Not chosen |
|---|---|---|
| Reads | Only a gateway's read surveys, beside Raft's round. Members give what they have acknowledged, and the gateway waits for that place in its own follower. | The draft surveyed for every status, and had the leader wait for its ledger. Each read then waited a Raft commit, which is what the stream was to remove. |
| Seals | The gateway keeps its own tip, and makes the record from the chosen seal. It compares that with the ledger's later. | Sending the record in acknowledgements costs about 36 KB from each voter to each gateway, just in front of the next frame. |
| The builder's window | It counts steps that are neither chosen nor in the ledger. Refusals still wait for the ledger, whose index they name. | |
| A voter dies | It stays in the stream. | Leaving it out at once made it count as proven. But frames then waited for a close and an open: 34 ms where the limit was 26 (`a_minority_that_is_dead_or_slow_delays_no_frame`). |
| A member dies between the voters' check and the close | Each voter surveys and copies the tail during the check. | Asking for a vouch, which three voters had not needed before (`a_cold_start_outlasts_the_old_leader…`). |
| The leader reaches too few members | It hands over to a voter that reaches enough. | Passing questions, items and bodies through another voter. |
| A record without its body | It is dropped. Each record names a frame that was acknowledged, so a lost file of bodies makes the disk suspect. A torn tail makes the survey wait for all answers. | The draft took every missing body for a crash, and one damaged disk could have lost a receipt (N1020). Syncing the record after the body would put two syncs in series again. |
| A close on a vouch | The same entry begins the branch. Streams' ids then pass the branch, so none that was given up comes back. | With two entries, a new leader could serve between them (N1021). A counter could repeat an id (N1022). |
| Witnesses | Running builders and gateways say how far they saw a stream choose. That holds back a survey that is not proven. | Their cursors alone, which an early frame does not move. |
| Full disks | A full voter does not echo, so nobody accepts. | A leader with room ran ahead alone, and closing would have used up the others' reserve. |
| Syncs of 2 s | No stream is opened, a tail is copied in one commit, and a write keeps its long time limit until one is prompt. | Records keep the journal busy, so commits took from 4 to 9 s. Each quicker one cut the limit, and the builder missed the answers (`finality_goes_on_though_every_sync_takes_two_seconds`). I first blamed the copying of the tail. |
| A takeover | The close and the new epoch share one commit, after one round of questions. | |
| Restore | Each voter's ledger takes its own tail, and the longest in the newest log's stream is owed. | |

What is weaker than before:

- After a reboot, damage to just the last write of a voter's bodies looks like a power cut. That disk then counts as [one that is old unseen](bugs/N940-damaged-last-write-passes-for-a-crash.md). Before, the nodes stopped and named the frame.
- Each frame costs a voter one more sync of Raft's journal, and one acknowledgement for the builder and for each gateway. A body that goes whole costs 20 echoes too.
- A gateway's read costs the leader a second round of calls.
- Frames wait for two or three commits when a voter starts or is told to stop.

## What it gains

[On real machines](full-size-with-shares.md#its-answer-keep-the-stream-and-the-hosts-decide-the-rest) it halved the median wait under a stuttering leader, and changed nothing that could be seen under a healthy one. So it stays.
