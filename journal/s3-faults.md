# A hung S3, and S3's conflicts

Both were found by reading. `crates/archive/tests/archive/s3_faults.rs` reproduced them against a mock: its first five tests failed on the old code.

## Uploads took the threads that Raft syncs on

Each upload ran on a blocking thread, which went on for up to an hour after its caller had given up. With a pool of 200, 250 unanswered uploads left no thread for 10 s, whether or not their callers waited.

Every blocking call of an archive now needs one of its 32 turns, which grow slowly to 128 in a hang. Two archives so leave half of tokio's 512. An upload ends when its caller does, and small ones take no thread.
Writes have a limit that follows their size, 30 s and a second for each 32 KiB, which also closes [N216](bugs/N216-unanswered-upload.md).

| Option | Why not |
|---|---|
| Upload on the async threads | The client hashes the body while it is polled, for tens of milliseconds. |
| A thread of its own for the journal | The uploads' threads and bytes would still grow without bound. |

**Cost.** An upload that is given up starts again from nothing. A store that takes under 32 KiB/s is not served.

## A conflict counted as a write

`object_store` reports a lasting 409 as `AlreadyExists`. Setting a record aside then deleted it with no copy made. `restore`'s notes were also reported as written when they were not.

`AlreadyExists` now counts only if the object is then found. Nothing is deleted or replaced until its copy has been read back and compared, which also covers a store that drops a write.
Mending overwrites in one step, where it deleted and then wrote, so two voters cannot remove each other's repair.

**Wrong guess.** The first fix also took "it is there" as success for an overwrite, where the old bytes are there too. `mending_never_leaves_a_slot_empty` caught that.
