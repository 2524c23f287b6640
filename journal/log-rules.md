# The log's rules, and how followers and standbys learn of them

## One small state machine

All rules are in `Ledger`, which has no clock and no I/O. It keeps about 55 bytes for each unfinal frame (hash, holders, chains,
counts) and not the header, which is 3 KB with 64 chains. The header is stored with the body, and the hash vouches for both. So a
snapshot is a few hundred kilobytes, and the whole state can be written as one journal record.

Final slots must leave the ledger, or an idle network would grow it by 17 KB a slot. I first planned a command by which voters report
what they have saved. It was not needed: each voter writes a final slot's listing beside the bodies as it applies it, and a snapshot
waits for that write.

## Ordered appends over unordered calls

Frames must enter in order, several at a time, across leader changes.

| Option | Cost |
|---|---|
| One proposal in flight | Adds half a commit to each frame's wait. |
| The leader reorders by sequence number | State on the leader, with timeouts for gaps, lost at each election. |
| **Each proposal carries all unacknowledged items** | Up to three copies of a header in Raft when commits are slower than frames. |

I reasoned these out and built the last. A repeat is recognised by its hash at its position, so there are no sequence numbers, and a
rival frame at an old position is an error instead of a false success.

## Who measures the builder's silence

The plan was a timer in the standby, stopped while the log has no leader. But the standby sees events in order, after their bodies, so a
slow fetch or a slow disk looks like silence. Now the leader notes when a heartbeat *arrives*, before it is committed, and counts only up
to the last moment that a quorum followed it. In simulation, disks that take up to 700 ms to sync cause no takeover and no election.

The time from failing the builder and the leader together (killed, paused or cut off) to the standby's first frame:

| | Median | Slowest |
|---|---|---|
| A new leader starts counting at zero (40 seeds, simulated time) | 1,060 ms | 1,104 ms |
| It starts at 200 ms, since a live builder is already waiting for it (200 seeds) | 822 ms | 907 ms |

With real processes, killing both gave a first receipt after 790 ms (one run, 1,000 tx/s, on a heavily loaded machine). An openraft
follower waits out the leader's lease and then its own timeout, so the election comes after twice the configured time. I would have set it
wrong without reading the source.

Clients use no short timeouts. A late answer starts a long poll on all voters, and the call moves only when another one proves to lead.

## A full log

Refusing a frame would make the builder undo what it has executed on top of it. So the appender holds the frame and offers it again, and
`has_room` tells the builder early to stop making frames. Seals behind a held frame wait too. That cannot deadlock, because a full window
has more than four slots in it, and so needs only verdicts to drain.

## Disputes

One verifier's rejection cannot drop a record, since its witness may be bad. Verdicts that do not join cannot say who is wrong. Both just
mark the record disputed. Two whole replays must then agree. Acceptances are compared by digest, and cleared if they still do not join
the previous slot, because both verifiers may have used the same wrong witness. A single verifier can therefore verify, but never settle a dispute.

## Determinism

The simulation runs the real openraft on Tokio's paused clock. Two sources of randomness were in the way. Election timeouts are now
staggered by voter instead of drawn. Tokio's `watch` wakes its waiters in a random order, which can be seeded only under `tokio_unstable`.
I did not use turmoil: it simulates TCP, so it would put TLS handshakes in every run, and could not repeat a single message.
