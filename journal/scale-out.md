# Scaling out

The plan had five steps: many processes on one machine, 40,000 tx/s on separate machines, the highest rate, one chain at 50 GB,
and all 64. We could get no separate machines, so only the first step and pieces of the fourth were run. The figures below
come from one shared 32-core machine, one run each. `reports/` has the commands.

## What grows with the node count

We ran 260 chain nodes at 400 tx/s, so that fixed costs would dominate. Every chain node follows the log and reads its chains' part
of each record, and we expected the log to feel that first. Together the chain nodes used 2.8 cores, or 1% of a core each, and the
three log nodes 2.0. Waits were normal (p99 43 ms), and the check found nothing. We did not run the same load with few chain
nodes, so we cannot say how much of the log's 2.0 is theirs.

## Genesis of a 50 GB chain

This section and the next two describe the store before [the work on full size](full-size-state.md).

50 GB is 694M keys. One node with one thread built one shard of eight (commit `5f59a0d`, load average 25 to 50):

| | |
|---|---|
| Producing and hashing the chain's keys, to keep an eighth | 92 s, or 7.5M keys a second |
| Sorting, hashing and writing its 86.9M | 58 s, or 1.5M keys a second |
| In all | 150 s, or 0.58M stored keys a second |
| On disk | 6.09 GB, or 70 bytes a key |
| Peak memory | 451 MiB |

So one core misses the aim of a million keys a second. Eight such nodes work independently, which would give the chain 4.6M a
second (inferred, not run). A key's shard depends on its hash, so every holder hashes all of the chain's keys, and that is three
fifths of the time.

## Placement: keep a chain's shards together

The first `plan` gave each shard to the least loaded node, and preferred a node with none of the same chain. That is right for a hot
chain and wrong for the rest. A node pays for a whole chain's genesis, and decodes the chain's whole part of every record, however few
of its shards it holds. By the figures above, two shards of two chains take 300 s to build, and two of one chain 208 s.

`plan` now deals an ordinary chain's shards in groups, as large as an even spread allows, and only `--hot` chains singly. We did not
time the two placements against each other.

Why two shards on a node rather than one twice the size: a checkpoint needs room for a second copy of one shard. Two of 6.1 GB need
18 GB of disk, and one of 12.2 GB needs 24.

## The risk at full size

[The state store](state-store.md) wants a node's tables under about three times its cache. A one-core machine with 4 GiB gets 1 GiB
of cache from `plan`, and with 500 machines it holds 12 GB, so the ratio is twelve. At a ratio of ten the store's own benchmark cost 35 µs a
key, against 16 with no checkpoints. On average a node would see only about 800 keys a second, but the holders of the busiest chains
see several times that, and they rewrite 6 GB for each 128 MiB of writes. Look there first.

A wiped shard of 0.51 GB was copied and checked against its root in 5.5 s under 5,000 tx/s, over loopback, with no effect on
waits. From one source over a 35 MB/s link, 12 GB would take six minutes (an estimate).

## Timing faults that come from outside

`load` can kill only processes on its own machine, and the checker times takeovers from the history's fault notes. So a power cut
would have gone unjudged. We could have given nodes a "die now" call, but a process that exits is not a machine that loses power. Instead
`flotilla mark` adds notes afterwards. A good source for the times is a loop on the generator's machine that asks each node's
`/health` every 20 ms: the last answered request gives `start`, on the history's own clock, and errs toward a longer gap.
