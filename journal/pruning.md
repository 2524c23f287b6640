# Pruning the archive

## Problem

Old snapshots and merged runs about double an archive. Objects are named by their contents, and a writer that finds one there writes nothing. So an object that nothing names now may be named a moment later: by a copy of the shard that lags, by the next snapshot of a quiet slice, or by a node that is reading an old snapshot or another node's manifest.

## Options

None was measured.

| Option | Why not |
|---|---|
| Chain nodes delete what they have merged | Another copy or a snapshot may name it, and a faulty node could destroy history. |
| Delete what has been unnamed for some hours | A paused node outlasts any delay, and finding an object does not refresh its age. |
| Hold every node's writes during the sweep | It holds up copies of shards too, and a node that restarts forgets the hold while the sweep goes on. |
| Let a lost chunk be rebuilt | That reads every record, and a snapshot's state cannot be rebuilt at all. |
| **Retire, ask, then delete** | Chosen. |

## The choice

An object first moves to a name that readers try last and writers never try. After that, nobody can come to depend on it by writing. Each node then answers between two steps of its work, so all that it began earlier is named. A manifest on its way from one node to another could slip between their answers, so they are asked twice, and any restart or new shard in between stops the run. There is no timer, and stopping anywhere loses nothing.

It costs a read, a write and a second read of each deleted object, and one more request when a reader misses. A copy within the store would spare the first three. It needs every chain node, since a stopped one's manifest is only on its disk.

## What it leaves

It keeps two snapshots of a shard that has since been split, and those of a history that a restore gave up. Both are bounded by the state's size, and not by the network's age. A restore with an older config starts from the first kind, and one that goes back to that history from the second, so neither is provably dead.

## A restore's time

A restore read every header and all of the transaction index: 25 million requests and 13 TB for each year at 10,000 tx/s.

| Option | Verdict |
|---|---|
| `prune` stores an outline of the old history, and `restore` starts from that | Constant time. But it is a new format that the choice of a history would have to trust, and it helps only those who prune. |
| Bisect for the changes of branch and shards | Logarithmic, but no hash would link the old records to the kept ones. |
| **Read every 256th header, which lists the last one read** | Chosen. It needs no format. A window with a gap, a reorg or a split is read whole, and so is everything if there is a rival or an old record is needed. |

| Slots in the archive | Headers read, before | Now |
|---|---|---|
| 700 | 700 | 445 |
| 7,100 | 7,100 | 470 |

Those are counts from `crates/restore/tests/old.rs`, where a day has 144 slots. The last day is read whole, since its pauses count against the allowance for jumps in time.

Of the index, only the newest 2²⁵ rows of each shard are read. A chain node checks each page as it uses it, and rebuilds or doubts a damaged run, so no answer depends on this check. What is lost is the early warning that an old run is damaged while its records are gone too.

It also listed the archive three times, a page after another, which is an hour a year at 100 ms a request. [That is now once, in parallel](bugs/N1151-an-old-bucket-could-not-be-listed.md).

**Rivals.** Any second history turned skimming off, though disks usually part in the last minutes. It now stays on if every history has the skimmed records and no choice needs one. With a rival ten slots from the end of 1,200, a restore reads 435 headers, where it read 435 and then all 1,200.

**Not done.** A year still adds 3,100 round trips for headers and 400 for the listing, or six minutes at 100 ms. A shard with no snapshot needs every record, and a quiet one of 50 GB takes a year to earn its first.
