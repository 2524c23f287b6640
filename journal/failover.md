# Builder failover

## The problem

A standby must give receipts within 2 s of the builder's death, pause or partition, revoke none, and never publish
part of a record. Published systems either take seconds (op-conductor's Raft elections: about 1 s claimed, 2-3 s seen
by one user) or hold a long lease (Arbitrum's is 60 s by default). Those figures are from their documents and issues,
not ours. Their outages taught more than their designs: a half-provisioned node that won the election, a block that
timed out on the leader and then on its successor, and leadership that circled while the real fault lay elsewhere.

## What was built

The builder and the standby are one state machine (`sequencer.rs`). It always follows the log, and while the log names
it the holder of the epoch it also has a pool and runs ahead of the log by up to 64 frames. Losing the epoch drops the
pool and rewinds the view in one step, so a deposed builder is a warm standby at once.

| Question | Answer | Why |
|---|---|---|
| Who measures silence? | The log's leader; the limit is 400 ms | A standby's own clock cannot tell a dead builder from an election, its own pause or its own lag |
| Who may take over? | A standby that has applied the log's committed index | A lagging winner would be silent too, and be deposed in turn |
| What stops heartbeats? | 1.5 s without the execution loop coming round, or 10 s without a confirmed frame | They are sent from another thread so that load costs no lease, which would otherwise keep a wedged builder in office |
| What is warm? | Written keys, read keys, and the engine's traces | The standby fetches what frames read, and executes 128 published transactions twice a second |

## A wrong start: recovering from a failed append

The first draft assumed that an append could fail with its fate unknown, and that the builder would go on in the same
epoch. That needed a "doubt" state in which nothing could be refused, empty probe frames, and a back-off. It still had
a hole: a new seal can equal an old one, which lets the old one's successors commit. All of it was deleted before it
ran. The appender rides out elections and full disks by itself, and on any other failure the builder gives the epoch
up and takes the next. A fence already means "nothing in flight can land".

## Refusals are outcomes too

A transaction can reach the builder twice: through two gateways, after a takeover, or while a reorg has revoked it.
The second copy then finds its nonce used, or the queue full, and a gateway would call an executed transaction
refused. One option was a set of recent hashes, which costs a lookup for every transaction, must be rolled back at
reorgs and rebuilt at takeovers, and has no natural size. What won needs no state: a refusal waits for the frames
before it, as a receipt does, and carries the log index that it waited for. The price is one commit of delay on each
refusal, and [fewer during a redo](long-backlogs.md).

## A transaction that kills the builder

Gateways resend whatever has no receipt, so such a transaction goes straight to the standby. Options, of which only
the last was built:

- **Catch it in the process.** That works for panics, which the engine does catch, and not for an abort or a hang.
- **Ask why the builder died.** A process that is dumping core looks just like a paused one.
- **`fork` for a free copy of the state.** It needs `unsafe` in a process with many threads, and again for each batch.
- **A child of the same binary, fed values on demand.** Only resent transactions go there, and new ones pass them.
  If the child dies, the suspects are halved until one is left.

In `workloads/faults/poison.toml` (1,000 tx/s, a loaded machine) the standby was building 0.5 s after the abort and had
convicted the transaction 0.3 s later. The trial costs most when a builder dies with a long queue, because the whole
queue is suspect. Transactions in a redo are [tried too](redo.md#the-trial).

## Testing

`crates/builder/src/simulation` runs real sequencers against the real ledger with crashes, pauses, reorgs, invalid
records, late reads and copies of transactions, and replays the result serially. 500 seeds had 3,428 takeovers during a
redo, 4,847 reorgs during a redo and 5,434 appends in flight at a reorg. Four planted faults each fail it: releasing
refusals early, installing a stale read, losing uncommitted transactions at a reorg, and keeping uncommitted layers
after a fence.

Its first run found a real bug. A builder that started just after a reorg took its redo cursor from replayed frames of
the *previous* branch, and so skipped revoked transactions. The cursor now comes from the log, with the end of the replay.

## Figures

One run each, on a 32-core virtual machine that ran nothing else, with every role on it, in release, with the Uniswap bytecode:
`flotilla bench workloads/three-failures.toml --rate R --seconds 45`.

| Commit | R | First receipt after the kill | After the pause | Revoked | First new receipt after the reorg |
|---|---|---|---|---|---|
| b284ea8 | 25,000 | 493 ms | 496 ms | 211,186 | 4.5 s |
| a6a6385 | 20,000 | 486 ms | 519 ms | 164,962 | 4.2 s |

There were no violations, and takeovers meet the 1 s goal. The reorg misses its own: the redo ran at 39,000-47,000 tx/s
against the 100,000 wanted. Both rates were close to the builder's limit, so the backlog had not drained when the pause
came. All of it was then suspect, and both runs refused work for about 10 s. The second run's host was busier (its
processors waited 162 s in all, against 17 s), so the two rows don't compare the commits.
