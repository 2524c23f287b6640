# Keeping what is final when the disks are gone

## The problem

On 0.1.0, emptying every data directory and starting again gave a ready cluster at slot 1, which then overwrote all 13 archived
records. Old backups of every disk forked in the same way. Rejoining protects one voter with a bad disk, by asking its peers. When
all of them have forgotten, only something outside Raft can know: the archive, or a chain node.

None of the options below was benchmarked. They are off the path of a frame, and were chosen by what they do in faults.

## When to compare

| Option | Outcome |
|---|---|
| At each election | Puts S3's latency, or its timeout, into every failover. Not built. |
| Only when a put meets another record | By then clients have had receipts and final answers from the fork. Kept as the last defence. |
| Chain nodes report when they subscribe | The builder can win that race. Not built. |
| Each voter, once, when it starts | Chosen. A log can go back only when voters restart, and a voter that sees a serving leader need not wait. |

The order matters: ask the others first, and then read the log linearizably. The other way round, a healthy log looks behind.

The archive is probed with 32 `HEAD`s and not listed. At most 32 slots are on their way at once, so if any later slot exists, one of
those does. A listing of a folder grows with the history.

An old log whose archive is out of reach cannot be told from a healthy one, and availability wins there. An empty log has nothing to
serve, so it refuses.

## Reading back

A second `Archived` vote in the ledger would have changed a released format. Instead the writer asks a node on another host to read
the whole object, and proposes only then. That costs one more read of each record. Alone it would let one node with a local folder
stall the archive for ever, so a slot that waits passes to the next node.

## What a restore writes

Only a Raft snapshot for each voter. Replaying records into a new log would copy the whole archive for nothing.

Its Raft id was the hard part.

| Option | Outcome |
|---|---|
| That of genesis | An empty or unrestored voter would match it, and apply the same entries to another ledger. |
| From the clock | Machines that restore apart disagree, and a stray restore of one voter takes over a healthy log. |
| The newest slot times 2²⁴ | Chosen. It is the same everywhere, and the term says which restore a log is from, so a mixed set refuses to start. |

The epoch, the index and the branch take the same number. The branch must jump: a block's hash depends on its slot, branch and
parent alone, so the first new block would otherwise have the hash of a lost one. Two restores at the same slot still share one.

## Wrong guesses

- I expected chain nodes to need nothing. With all disks lost, each waited 20 s for a copy from the others. With 400 ms slots the
  unfinal window filled meanwhile, and the first send after `ready` was refused. Now they ask each other, and replay at once.
- `LEAD_EXPIRY` was 325 ms, on the belief that no rival can be elected before a lease and a timeout have passed. A voter that was cut
  off earlier is already canvassing, and openraft's followers refuse it only for `election_timeout_max`, which is 226 ms. It is now 225.

## Not done

Final slots that only chain nodes still have are reported and not recovered. They keep blocks, but no record headers. The same goes
for a voter that is ahead of the archive but behind a chain node, although its disk may have both.
