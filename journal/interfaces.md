# The interfaces between the send path, the builder and the log

## The problem

The commit path, the builder and the gateway are to be rebuilt side by side. Today they meet in four calls, an appender and a follower, and order is lost and rebuilt three times between them.
This entry fixes where the parts meet, so that each can land alone. It was written before the work. [The builder's stream](builder-stream.md), [the window](one-window.md), [turns](turns.md) and [shares](shares.md) say what was built, and where that differs. `Sender` and previews were not.

## Who owns what

| Part | Files | Takes | Gives |
|---|---|---|---|
| Edge | `gateway/src/rpc`, `gateway/src/render` | Sockets | Batches of sends; renders batches of outcomes |
| Sends | `gateway/src/send`, `lanes` | Sends, `Down` messages, `Event`s | `Up` messages, outcomes |
| Stream | `net/src/stream.rs`, `builder/src/intake` | `Up` | `Pending`, in each session's order; `Down` |
| Order | `builder/src/{pool,redo,gate,prefetch}` | `Pending`, cold values | `Offer`s, refusals |
| Execute | `builder/src/{term,executor,assembler}`, `engine`, `view` | `Offer`s | `Frame`s with `Origins`, `Settled` |
| Commit | A new crate `commit`, with no I/O | Appends, shares, syncs, time | Shares, acknowledgements, `Event`s |
| Log | `log/src/client`, `log-server` | The effects of Commit | Disks, Raft, feeds, repair |

A core takes an input and the time, and returns effects. Only drivers wait. A stage batches only while the next is busy.

## 1. Builder to log: unchanged

`Appender`'s methods stay as they are: a frame with its `Origins`, a seal, `heartbeat`, `flush` and `has_room`. So do `Follower::next` and `Event`. Shares, and then the stream, replace what is behind them.

- The builder may hand over up to 500 frames a second, of 512 transactions or, from a backlog, up to 2,048, in order. The appender makes it wait only when its pipeline is full.
- The builder learns of a commit only from its follower. It must not assume that `LogIndex` is Raft's index, or that frames' indexes are consecutive. They only rise.
- A frame is encoded and hashed before it is handed over, and the log never decodes a part on the commit path, but to cut extracts.

## 2. Gateway to builder: one ordered stream

It is built: see [its entry](builder-stream.md) and `protocol/src/rpc/builder.rs`. A gateway opens one for each epoch. The stream itself numbers, resends and gives credit, so the messages do not. Previews were [left out](quick-takeovers.md#a-warm-standby).

```rust
struct Open { epoch: Epoch, session: u64 }
enum Up { Suspects(Vec<TxHash>), Batch { counted_at: Option<Duration>, transactions: Vec<Submission> } }
enum Down { Pulse(Duration), Refused(Refused), State(Pressure) }
```

- The rule for a definite refusal, at the top of `protocol/src/rpc/builder.rs`, is unchanged. Receipts never come this way.
- Admission is the gateway's alone: one window for each line, by Little's law. The builder keeps one expiry, for a sudden loss of capacity.
- `Submission` may gain `keys`, a scout's prediction, as a hint that the builder may ignore.

## 3. Order to execution

```rust
/// A sequence of nonces. Key 0 is the account's own.
struct Sender { home: Chain, signer: Address, key: B256 }
/// Has every predicted key in the table of cells. A sender's transactions are in nonce order.
struct Offer { turn: u64, transactions: Vec<Pending>, is_redo: bool }
/// For each transaction of an offer: ran, refused, lacks these keys, or did not fit.
struct Settled { turn: u64, fates: Vec<Fate> }
```

- Every queue, in the gateway too, is keyed by `Sender` from the start, so nonce keys need no second rewrite.
- A sender has transactions in at most one unsettled offer, unless one worker holds them all.
- Turns commit in order. A seal waits for the frames that are out, since the next slot's randomness follows from their hashes. [As built](turns.md), an offer is a `Plan` and its result a `Done`.
- Priority calls are a class of `Pending`, which Order puts first in an offer. Execution knows nothing of them.

## Invariants, to assert in release builds

| Invariant | Where |
|---|---|
| A committed frame is synced on a majority of voters. | Commit; the simulation's oracle |
| Commits form one chain with no gap, and nothing from an epoch after its fence. | The ledger, and each follower |
| A receipt's frame is committed, on a branch that no acknowledged reorg has left. | Sends |
| Each admitted send holds one place in its window, and ends once. | Sends |
| No refused send is in a frame that can still commit. | Order |
| Turns commit in order, and each offer is settled once. | Execute |
| Archived ≤ final ≤ verified ≤ sealed. | The ledger |

## Options

| Option | Why not |
|---|---|
| Merge these types now, behind fakes | Nothing would call them, and they would be wrong in detail. Two of the three seams already exist, with `TestLog` and the builder's simulation as their fakes. |
| A new appender for the stream | Then the builder's rewrite would wait for the choice between Raft and the stream. |
| Credits for each line from the builder | That is today's backlog reports again. They follow the longest wait, and miss the sum. |
| Receipts down the same stream | A deposed builder could then give one. |
