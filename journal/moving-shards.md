# Moving shards, and a history that outgrows the nodes

## The problem

An operator of 0.1.0 could not add a chain node or split a shard. A replaced node read every block of its chains, and hung if one had left the
archive. The transaction index grew by 5 TB a month in each copy at the peak rate. The options below were compared on paper, by what they
do in faults. Only the chosen ones were built.

## Where the placement lives

It is one entry in the log, replaced by compare-and-swap. Each node has `shards`, which readers use, and a `target`. A change sets targets, and
a second entry ends it. So the command has no state, and can be killed.

It is not an `Event`. A follower that is replaying old records needs today's addresses, and a verifier follows no events. A long poll gives it to all
roles. Raft's snapshot is positional, so the placement trails the released fields, and a log that never had one writes the bytes that it did.

Only one thing must be ordered against records: verdicts list shard roots, so two verifiers with different numbers of shards would dispute a good
record, and could never form a jury. So the log stamps a split with its sealed slot, on any branch, and a verifier waits for the
placement that its work names. Comparing verdicts without their shard roots would have changed how old entries replay.

## Gaining and losing shards

| Option | Outcome |
|---|---|
| Build a whole new store beside the old, and swap | One path, but a node that is short of disk would need twice its state to give a shard away. |
| A store for each batch of shards | No merging, but each has its own database, follower and budgets, for ever. |
| Stop following while copying | Loses a copy for minutes, and with one copy stalls finality. |
| **A second ledger in the same store** | Chosen. |

New tables and rows go straight into the store, where nothing names them. A ledger of their own replays final records up to the node's slot. The
node pauses, writes one head, and applies its unfinal records again. A wiped node is the case with no shards of its own. A snapshot and genesis
are other sources of the same tables. Losing a shard is a new head, and then the sweep that also clears up after a crash.

A split is a gain too. The holder has the whole and its parts over the same tablets, and makes witnesses for both, so the parts are
checked through the whole until the log has roots for them. Only if its tablets are coarser than the parts does it copy, from itself or its peers. Tablets of
two sizes then exist at once, so their names gained their bits. That is store version 5.

## The index

An unknown hash must be told from an old one, so every miss searches all of history.

| Option | Outcome |
|---|---|
| One object for each span of slots | A miss reads them all: 4,000 after a month. |
| The same with filters on the node | A twentieth of the disk, but it still grows for ever. |
| **Sorted runs in the archive, merged by size** | Chosen. In a model of a year there are at most 30, and each row is written at most nine times. |

The node's disk caches the smallest runs, since each run costs a miss the same two reads. So a small network never reads the archive for a lookup.
Objects are named by their hashes. Copies then share them with no agreement, and a wrong one cannot block a right one. Merged runs are not
deleted, because no node knows that no other still names them. A copy takes its source's list of runs on trust, where it used to make the whole index itself.
A false hit is still caught when the gateway reads the block, but a row that the writer lost stays lost.

After any reorg, each status query asks for the transaction's drops. Those would all have been misses, so drops have small runs of their own.

Log nodes do the reading and writing. Chain nodes would otherwise have needed the archive's keys or mount, which an upgraded cluster lacks.

## Snapshots

One is due when the records since the last outweigh the shard's state. A fixed interval would either write 3 TB a day for a quiet network, or leave a
busy one weeks to replay. Genesis counts as the first, so a new network of 50 GB chains does not begin by uploading them.

## Measurements

One run each, on a shared machine at a load average of 40 to 140, so only CPU times and sizes mean much. `every-kind.toml` ran at 1,500 tx/s with
150 ms slots on two chain nodes, and one was wiped again and again. "Before" is a release build of `ad1b0c3`, and "after" a development build.

| A wiped node is ready | At slot | CPU | Wall time |
|---|---|---|---|
| Before | 1,093; 2,785; 3,878 | 20; 45; 40 s | 84; 153; 52 s |
| After | 720; 1,452; 2,345; 3,086 | 3.8; 3.3; 11; 2.4 s | 16; 7.7; 49; 2.5 s |

Sends were refused in both runs while the machine was busiest. The "after" run's check found 166 slow outcomes and one collapse of the rate, and no wrong answer.
The other was not checked. **The effect of archiving and of a move on the p99 at the full rate is not measured.**

Rows leave the database as tombstones, which could have piled up. In a test of the database alone, 48 million rows went in and all but the newest million were
pruned after each two million. It stayed between 100 and 236 MB. Pruning cost about half as much time again as inserting.

## Wrong guesses

- A scan of a transaction's rows needs no unbroken numbering, so I used it for every lookup. It cannot use the filters, and a miss took 20 to 200 µs in that test.
  Now it is only for a transaction that has drops in the archive.
- I first archived the parts of a shard as soon as they existed. Had the split then been called off, the whole's next run would have lacked the
  rows that the parts had taken, and old transactions would have become unknown.
- I dropped the copying of blocks, as they are only a cache. The test of large blocks noticed that they then came from the log in 64 MiB pages.

## Not done

- Shards cannot be joined, and nothing moves unless the operator asks. Balance counts shards, not bytes or traffic.
- A restore takes the placement from the config, and still lists every record's name.
- A miss on a network whose index has outgrown the cache costs several reads of the archive for each chain asked, and a node makes 32 at a time.
