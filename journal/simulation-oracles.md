# Making the simulation vouch for a commit protocol

[The simulation](simulation.md) caught a missing sync in 1 seed of 16, and receipts without confirmation in none of 57. It saw a loss only if a fault
destroyed the very copies within the few milliseconds before the next sync. A new commit protocol needs better than that.

## Judging each receipt

| Option | Why not |
|---|---|
| More power cuts | The window stays a few milliseconds, and a builder's memory mends most losses. |
| Have nodes report their copies | It believes the code that it tests. |
| Recover each disk with the restore's reader, at each receipt | It needs no knowledge of formats, but replays thousands of entries for each of thousands of frames. Not built, and not measured. |
| **Search the bytes that each `fsync` covered** | Built. `oracle/copies.rs` knows two things: a body is stored whole, and files named `raft-` fix the order. |

At a frame's first receipt, its entry must be synced on a majority of voters, and its body must outlast any minority and any zone that leaves a majority.
Bytes count only once their file's name is synced. Two more rules: no receipt comes from a frame that was first ordered after a later epoch had begun,
and none is confirmed over 1.1 s after the reorg that revoked it. Coded shares will need `Frame::copies` and `Copies::outlast` changed, and a step that reports the shares.

It does not see a copy that is synced and later deleted or truncated. Only a real fault and `check` show that. While voters change, a frame need only suit one of the sets.

Nodes report steps through `flotilla-probe`. A Cargo feature would have compiled the workspace twice, or reached the release through unified features. Debug assertions do neither.

## Planted bugs

Seeds 0 to 15, at opt-level 1. `tests/planted.rs` takes CI's seeds until one fails in the expected way.

| Bug | Seeds that caught it | As |
|---|---|---|
| `MissingSync` | 16 | `not-durable` |
| `MissingNameSync` | 16 | `not-durable` |
| `EarlyBodyAck` | 13 | `not-durable` |
| `EarlyEntryAck` | 12 | `not-durable` |
| `SmallQuorum` | 9 | `not-durable` |
| `OneZone` | 1 | `not-durable`. It needs zones and a spare log node. |
| `StaleConfirmation` | 4 | `stale-receipt` |
| `NoFencing` | 2 | `unfenced` |

At first the early acknowledgements were caught by 2 seeds of 4, and the small quorum by 1: the missing copy was usually synced before the receipt anyway. So one ambush now
slows every disk but one. The last two bugs show only in their own ambushes. Raft's own quorum is inside openraft, and has no planted bug.

`SkippedRefresh` shows only when two frames overlap and the later one read what the earlier wrote. Of 128 drawn seeds 27 had any overlap, which need not conflict,
and one build searched for 540 s in vain. So planting it now chooses `Scenario::overlapping`: builders of four threads, frames that are full at two transactions,
a surge on slowed builders, and no fault. Seeds 0 to 5 all caught it, as `branch-without-reorg`. With that scenario and no bug, none of them failed.
Other seeds are unchanged, so they still seldom test the refresh.

## Faults

- An **ambush** waits for a step, such as an entry that is synced without its body. All nodes then stand still for 4 ms, so that the fault finds them as they were.
- A **finale** ends a third of the seeds, after the usual 30 s. It first tried to take the cluster among the other faults, which was rarely well, and which kept those from happening.
  Before [voters could tell their disks apart](witnesses.md), `BareQuorum` did not resume and `Backups` took finality back.
- A power cut may undo all changes of names since a directory of that disk was last synced. So a sync of the wrong directory passes. Overwrites within a file's synced length are never lost.

## What it found

| | |
|---|---|
| A dead voter made the log take 9 s to resume. | Fixed: [N721](bugs/N721-dead-voter-slows-the-check.md) |
| While restarted voters wait for a witness, `check` takes a majority to be up, and refusals took 2.3 and 3.6 s of 2.1. | An ambush of a voter now lasts until the log serves. `check` is unchanged, so the older faults can still meet this. |
| With full slots, a blackout and a deaf gateway, 537 sends in doubt passed 10 s. | N436, which is open |
| `check` calls a competing transaction's timestamp too old, it seems when a deeper reorg has inherited its redo. | Fixed: [N723](bugs/N723-inherited-competitor.md) |

The last two came in seeds with slowed machines, which had no ambushes until N723 was fixed.

Two blind spots were closed before the gateway's window and its stream to the builder were rewritten. A connection was reset at most once in a fault, and seldom with bytes
on their way, so the `Flap` ambush loses one side's bytes and resets it twelve times. And `check` lets a recovered cluster refuse 5%, which would hide a window that had
lost places, so `needless-refusal` allows none from 10 s after the last fault or surge.

The oracle had one false alarm: a disk's image brought back bytes that had never been synced, and it did not count them.
Not done: production's intake with trials, and a cutover or restore from stored clusters.
