# Chain nodes at full size

The target node has one core, 4 GiB and 24 GB of disk. It holds two eighths of a 50 GB chain: 174M keys, 12.2 GB, twelve times its cache.
The holders of the busiest chain see about 15,000 keys a slot. Everything here was measured on a shared 32-core machine at a load average
of 25 to 80, one run each, without link-time optimisation. Its disk seldom had room for a whole node, so most runs are scale models with the same ratio of
state to cache, and "cold" means that we evicted the tables from the page cache. The host may still have cached them.

## Genesis: 0.83M keys a second to 3.5M

A node with two shards took 208 s (from the parts in [scale-out](scale-out.md)): 92 s to hash 694M keys and keep a quarter, then 116 s to sort
and write.

We first meant to have the holders split the hashing and swap keys, or to search for cold slots whose paths fall in a given shard. The first
needs a protocol before the network exists, and the second changes what the state is. Neither was needed:

- **Pad keys and short values to 64 bytes.** BLAKE3's SIMD routine takes only whole blocks, and is about ten times faster than hashing one
  input at a time. This changed every root, and speeds up slots, checkpoints and verifiers too.
- **Sort tickets, not leaves.** Cold state is a formula of its slot number. So the first pass spills 8 bytes a key (32 bits of path, and the
  slot), and the second computes key and value again in sorted order. The disk is written 1.1 times rather than twice. Imported state, which
  has no formula, still spills whole.

| `--example store`, one thread | Stored | CPU |
|---|---|---|
| 174M keys, 2 shards of 8 | 43.5M | 11.7 s, or 3.46M stored keys a second of wall time |
| 694M keys, 1 shard of 32 | 21.7M | 16.5 s |

That is 18 ns for each key looked at and 200 ns for each stored, which predicts 47 s for the real node. It took 51.

## Checkpoints: tablets

A checkpoint rewrote a whole 6 GB shard for each 128 MiB of writes, and needed 6 GB of spare disk. Three options, on paper:

| Option | Rewritten for each byte of writes | Why not |
|---|---|---|
| Append changed buckets to a log | about 20 | Needs its own cleaning, and scatters the file |
| A second level of tables on disk | about 11 | Two reads for a cold key, on the receipt path |
| **Cut each shard into tablets, and rewrite the fullest** | about 50 | |

We had assumed that the amount rewritten was the problem. It was the price of each byte, and the size of each step. With batched hashing a
checkpoint costs what genesis does, so the busiest node, at 0.5 MB/s of writes, rewrites 25 MB/s with under a tenth of its core (an estimate). So the
option that adds no new kind of file won.

A tablet is just a shard with more bits, so tables, runs, trees, restart and the root check of a checkpoint all carried over. A node has up to 128,
however large its state, so there is nothing to split later. The only new logic joins their parts of a witness, and a property test compares that
byte for byte with one tree's. Spare disk falls to a sixteenth of the state. Merges of runs are small, and a hot chain's tablets are applied
in parallel. With no second large tree to leave room for, the trees got more memory: 21 leaves a bucket rather than 41.

A quarter-size node on one core (3 GB, 256 MiB of cache), cold, 130 slots of 15,000 keys back to back, with checkpoints in the second half:

| | |
|---|---|
| CPU a key | 17 µs (25 in the run beside fjall, which checkpointed for longer; it was 35) |
| Slowest slot | 0.87 s |
| A read of 3 cold keys meanwhile, on the same core | p50 0.24 ms, p99 4.7 ms, p99.9 12 ms |
| Reorg of 3 slots | 11 ms. It was 380: a layer now remembers its buckets' old roots. |

Reads run at normal priority, slots at niceness 5, and checkpoints and copies at 12. Cold tables turn off read-ahead, and are written past
the page cache.

## One whole node

`--example store -- --chains 1 --keys 694000000 --shard-bits 3 --held 2 --threads 1 --cache-mib 1024 --transactions 15000 --slots 260 --cold --reader`,
held to one core. That is eleven minutes of the busiest chain's traffic, back to back. Checkpoints can start only near the end, so the
smaller runs above say more about them.

| | |
|---|---|
| Genesis of 173.5M keys | 51 s, or 3.40M stored keys a second |
| CPU a key | 17 µs |
| Slowest slot | 0.74 s |
| A read of 3 cold keys meanwhile | p50 0.23 ms, p99 4.9 ms, p99.9 15 ms, slowest 130 ms |
| Reorg of 3 slots; restart | 14 ms; 1.75 s |
| Peak memory; peak disk | 1.4 GiB; 13.5 GB |

## The log feels the shards

A part is hashed and compressed whole, so each of a chain's eight holders fetches the whole block: eight times the stream, all at the
seal. At 40,000 tx/s that is about 400 MB at once, over links that receipts need. Passing blocks between holders would only move the burst to
one-core machines, and sending each only its keys could not be checked against the header. So we had nodes take turns over at most a second, the
busiest first, by a rule that each computed from the header (commit `8df3088`). We never had a cluster large enough to measure that. When the
log's nodes came to pace their own reads, which covers verifiers too, the turns only added a second wait, and we removed them.

## Copying a shard

The old copy took the sender's word for the index, and left the witnesses behind. A shard indexes transactions from all of its chain's blocks but
stores only some, so it had nothing to check the index against. It now reads every block, checks it against the header, and makes the index itself.
The same blocks let it verify each witness. The price is a rebuild whose time grows with the chain's history.

Pages were named by the sender's bucket numbers, which tied a copy to one sender and one request at a time. They are now named by path, so any
copy can answer any of them, and twelve are in flight.

In a cluster with one chain at 6,000 tx/s (37,000 keys a slot), two nodes each held to one core, 1.5 GB, 128 MiB of cache, and cold: a wiped node
copied everything in 14.5 s (108 MB/s over loopback), and had caught up 14 s later. The p99 receipt wait was 68, 62 and 57 ms in those windows,
no worse than before, and the check found nothing. Verification stayed within 2 slots. The source's reads had a p99 of 8 ms. One earlier window had a
p99 of 271 ms, which we did not trace; the machine's load average was 70.

## Blocks

Blocks grew without bound, in a database that wrote each twice. The log never loses a final record, so a node's blocks are only a cache. They are now
a file for each slot, up to `blocks_mib`, and the node fetches an older block from the log when asked. Callers see no difference, and no "not found"
can be wrong. The index cannot be pruned that way, since the log has none, and still grows.

## CPU on small state: little gained

On separate machines chain nodes went from 75 µs a transaction to 60 to 67, though the first figure was from one machine. The store alone takes 5.3 µs a
key. The profile is flat: reading buckets from the page cache is a sixth, and no other item a tenth.

| Tried | Gain | Kept |
|---|---|---|
| Touching 32 keys' nodes and runs ahead of the walk, to overlap cache misses | 3% with the next row; the misses mostly moved | no |
| Outlines instead of whole parts, and fewer copies of a witness | see above | yes |
| A bitmap in each cell of a run | 4% | yes |

Two larger steps were not built. Small tables could live in the process, which saves the system call and doubles their memory. A second copy
could take bucket roots and witnesses from the first, but would then no longer find the first's mistakes.
