# The state store: rows, buckets, or neither

At 40,000 tx/s, about 5 keys a transaction and two copies, chain nodes touch 400,000 keys a second. On one machine they
can have about 10 cores, so the aim was under 12 µs of CPU a key, with everything counted. At full size a shard has
87M keys on a one-core machine with 4 GiB, so a key should also cost one disk read and no more.

Every option keeps the trie's upper levels in memory, over buckets of a few leaves that are hashed again when touched. They
differ in where the leaves live.

## Rows against buckets

The plan was fjall. An earlier spike had measured 25,000 to 49,000 updates a second on two cores for a row per key
(fjall), and about 31,000 for a row per bucket (RocksDB), without batched hashing. Neither was near the aim, so we built a
third layout, and then all three on the same trie code and the same traffic. The fjall layouts are in commit `dc17e3b`
(`--example store -- --lsm rows` or `buckets`).

8 chains of 1M keys, 200 slots of 12,500 transactions, 512 MiB of cache, 4 to 8 leaves a bucket. One run each, started
together on a 32-core machine with a load average of 20 to 55, so these are CPU times and all of them are inflated.

| Layout | CPU a key | One read | Written to disk |
|---|---|---|---|
| fjall, a row per key | 25.3 µs | 6.0 µs | 1.9 GB |
| fjall, a row per bucket | 17.1 µs | 4.4 µs | 15.6 GB |
| **Table and runs** | **11.5 µs** | **2.2 µs** | 8.7 GB |

The comparison flatters fjall. Its two runs keep only the newest state. The third also keeps unfinal layers and a 32-slot
read window, and writes witnesses, blocks and the transaction index, with syncs.

- **Rows** write least, but fetching a bucket is a range scan, which opens every level and cannot use a filter. On a cold
  disk that is several reads for each key.
- **Buckets** need one lookup, but rewrite about 450 bytes to change 60, and compaction then moves them again.
- A general store also pays for what we do not need. Our keys are hashes, so their place can be computed. There is one writer,
  and it writes a sorted batch every 2.5 s.

### Again, cold and at twelve times the cache

The first comparison had everything in memory, so we repeated it in the shape of a full-size node (commit `c329f55`): 21.75M keys
(1.5 GB) with 128 MiB of cache, about 21 leaves a bucket in all three, 150 slots of 15,000 keys, one thread, and the store's files
evicted from the page cache before each slot. One run each, at a load average of 35 to 80; the fjall two ran side by side. It is an
eighth of a full node, because the disk was shared.

| Layout | CPU a key | A slot takes | Read a key | Written a key | One cold read |
|---|---|---|---|---|---|
| fjall, a row per key | 171 µs | 3.9 s | 45 KB | 0.1 KB | not reached |
| fjall, a row per bucket | 59 µs | 1.7 s | 16 KB | 5.7 KB | 88 µs |
| **Tablets** | **25 µs** | **0.31 s** | 7 KB | 2.4 KB | 10 µs |

Rows cannot keep up with a 2.5 s slot. Part of the gap in wall time is that a table's offsets are known, so we can ask the disk
for a whole batch at once; the fjall runs wait for each read, where more threads would have helped them. The rows wrote too little
to start their deep compactions, so their last figure would grow. Ours includes checkpoints, witnesses, blocks and the index.

## Table and runs

A shard is one file of buckets that never changes, with their offsets in memory, under sorted runs of later writes, also in
memory. Each write in a run carries its slot. fjall stays as the commit point: one batch holds a final slot's writes,
index rows and number. When the runs outgrow their share of memory, a background thread writes the shard a new file.

Much came free with that shape:

- A snapshot is a list of `Arc`s. Reads, checkpoints and copies to a wiped node take no lock that slot processing holds.
- An unfinal slot is just one more run. A reorg drops runs and hashes their buckets again, with no undo log.
- A checkpoint hashes every leaf and compares the root with the verified one, so it doubles as a scrub. It also picks the
  number of buckets afresh, so a growing shard needs no other mechanism.
- Genesis, checkpoints and copies share one table writer.

What it costs: a checkpoint rewrites the whole shard and needs room for a second copy of it, and a bucket that holds
bytecode is read and hashed whole when a neighbour is touched. The rewriting is cheap only while a shard is some GB: at the
spike's worst case of 6,000 keys a second, 6 GB would be written about every ten minutes (an estimate).

Two designs were dropped on paper. An append-only log of whole buckets would have written about 400 MB/s on one machine,
beside the settlement log's syncs. A persistent tree of `Arc`s makes layers trivial, but costs about 800 bytes for each written key in each
version.

## Wrong guesses

- We estimated 5 µs a key and measured 10.6. The profile is flat. Hashing a bucket's values one by one is the largest
  item, then copying, then cache misses in the tree and the runs. Halving the buckets, to 2 to 4 leaves where memory allows,
  took 8.5 µs to 7.8 in two runs side by side, for twice the tree's memory.
- fjall with two workers spent about 3% of the process passing one message to itself: worker 0 puts a compaction back on
  the queue, and takes it again, for as long as the other worker is busy. We use one.
- We meant to skip the sync after each slot, because the log can replay. But fjall flushes keyspaces separately, and we did not want to rely on
  an unsynced batch staying whole across a power loss. One sync every 2.5 s is cheap, and off the receipt path.
- The first restart replayed the stored writes by reading and hashing their buckets: 1.6 to 2.0 s for 8M keys, and at full size it would
  read most of the table. Each stored slot now carries its buckets' new roots, half as many bytes again, and a restart reads no
  leaves: 0.5 to 0.8 s. This takes the place of a separate checkpoint of the tree.

## One shard at full size, before tablets

`--chains 1 --keys 87500000 --threads 1 --cache-mib 2048 --transactions 3000 --slots 100 --cold`: an eighth of a 50 GB
chain, with the table evicted from the page cache before every slot. The host may still have cached the virtual disk. The load
average was over 100, so wall times are pessimistic.

| | |
|---|---|
| Genesis | 1.2 µs of CPU a key; 0.67M keys a second on one thread |
| A slot of 12,400 keys | 16 µs of CPU a key; the slowest took 543 ms |
| Reorg of 3 slots | 0.38 s |
| Restart | 3.1 s |
| Cold reads, one at a time | 63 µs each |
| Peak resident memory | 1.03 GiB |

On 8 small chains and two threads, genesis ran at 2.0M to 2.6M keys a second.
A node that holds one shard of eight still produces and hashes the keys of all eight, which these figures leave out.

## In a running cluster

Four chain nodes on the Tidewater mix at 6,000 tx/s, on a loaded machine. A third of their CPU was on the runtime's threads, mostly
in waking them: a read of about 50 keys went to a blocking thread and back. Small reads now try the page cache in place
(`RWF_NOWAIT`), and those threads' share was 20% in a later run. That run was a development build and included a wipe and a
reorg, so the two compare only roughly. Page zeroing was 10% of the profile; we blamed the allocator's purging, but delaying that changed nothing.

In the later run a wiped node copied 2.9M keys in 1.4 s, and was ready 1.8 s after it started.

## Where it was weak

The full-size run was too short to reach a checkpoint, so we forced them: a 1.2 GB table with a tenth of that in cache. It cost
**35 µs a key**, wrote 12 GB, and its slowest slot took 2 s, waiting for a table. We concluded that tables should stay under three
times the cache unless we built a second level of them on disk. [Tablets](full-size-state.md) removed that limit another way.

## Without a system call for each bucket

Reading buckets with `pread` was about 10 of the 61 µs a transaction that two copies took in a running cluster, and walking the tree, which is all cache misses, 5 more.

- **A table that should be in the page cache is mapped** (5b56025). Bytes are copied out and checked as before. A cold table still uses `pread`, with its hints to the disk. So do small
  reads on the runtime's threads, because a map cannot refuse to wait. A failing disk then raises SIGBUS, which [a handler](bugs/K21-sigbus.md) turns into an error.
- **The walk touches what up to 48 keys will need,** in the tree, the table and each run, so that it waits for them together.

The `store` example (8 chains of 1M keys, 30,000 transactions a slot) gained only 3 to 6%, in two pairs of runs. In its profile `pread` is gone, and the walk of the upper tree went from 1.9 to 0.6 µs a transaction,
but the touching takes back about 1.3. A whole cluster went from 66 to 37 µs, and from 73 to 41 in another pair, on a machine so crowded that the log, which had not changed, went from 48 to 29 and from 53 to 43.
On separate machines chain nodes took 48, where earlier sets had 58. So the gain is about a fifth, and **the floor of 10 is far off.**

What is left is flat. The largest items are the transaction index at about 4 µs, first touches of memory at 3, copying at 2 and BLAKE3 at 2. Both copies still build each witness: it is
written during the walk that computes the root, so leaving it out would save only the writing.
