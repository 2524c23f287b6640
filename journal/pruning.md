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
