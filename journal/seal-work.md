# A chain node's CPU

The aims were 22 µs a transaction on one machine, from 44, and 12 cores at full size, from 30. **The first was missed.** 512 nodes with small state took 13 cores at 40,000 tx/s on real machines, after cold reads had changed too, and with the single witness below. Full-size state is not measured.

## Where it goes

| Layout | Share |
|---|---|
| 4 nodes, 30,000 tx/s | Applying records 62%, reads and messages 26%, storing slots 12% |
| 128 nodes, 10,000 tx/s | Reads and messages 78%, all work on slots 18% |
| 64 idle nodes, at 1.1% of a core each | Messages 59%, the thread that notices pauses 17%, empty slots 20% |

I had expected the work on slots to dominate with many nodes. It is the wake-ups for 2.6 messages a transaction, which cost about 120 µs each.

## One witness: built, and removed

In "Make a large record's witness on one copy", a shard's copies took turns to make the witness of a record of 8 MiB or more. The other copy skipped the keys that are only read. If asked, it read the block again,
took its tree back to that slot by hashing the buckets written since, and made the witness. It could do so for every sealed slot and 16 final ones.

**It weakened a promise.** Release 0.3.0 says that a node which copies a shard takes the witnesses of the last few hundred slots. After a lost disk, the other copy had only half of those. I had looked only at the least number, 16.
No copy can make an older witness again, since it keeps no older state. The gain below is about a hundredth of the network's CPU, so both copies make every witness again.

| Option, not built | Why not |
|---|---|
| The same for every record | A quiet network keeps up to 4,096 slots' witnesses, and one lost disk would take half of those. It has CPU to spare. |
| Keep witnesses only in memory | Every export would make them again, on the thread that finality waits for, and anyone can ask a gateway for one. |
| Make it as proofs are made, from a tree of its own | That reads every table's footer, and every bucket written since the table: minutes at full size. |
| The second copy takes the first's hashes | Its root would no longer check its own leaves. |

In one pair of runs on a busy machine, applying records went from 20.1 to 16.3 µs, and writes to disk from 3,250 to 2,740 bytes a transaction. Other roles differed by as much between those runs, so trust only the bytes.
With chain nodes killed, paused and wiped and then a reorg, at 9,000 tx/s on 32 nodes, `check` found nothing, verifiers were at most two slots behind, and a second copy was asked twice.

## Idle priority

A nice thread keeps its core until its slice ends, and a `SCHED_IDLE` one gives way at once. But a full machine starves it, and it cannot take its priority back without privileges.
So there are two pools. A node uses the idle one for records of 1 MiB or more, unless it was late in the last eight slots. Verifiers do the same. A job that has begun stays in its pool, so a sudden full machine can still delay one slot badly.

## All together

On a quiet 32-core machine with no AVX-512, at 40,000 tx/s for 30 s, alternately. The later commit also has other changes, among them smaller and more frequent cold reads, so these are not the gains of this work alone.

| | b7336cb | b9ae391 |
|---|---|---|
| Chain nodes, µs a transaction | 56.1, 45.3, 44.8 | 43.3, 43.3, 42.1 |
| Receipt p99, ms | 122, 79, 78 | 49, 54, 48 |

That includes reading warm pages through the map, where each key took a system call. A page that the system has evicted since would now hold up a runtime thread for one read of the disk.

It also includes the single witness, so expect up to 4 µs more without that.

What is left is flat: no function has over 7%. Both copies decode each block, hash the same buckets and index the same rows, and those are what make them independent. Halving the cost needs one of those to go.
