# N219: a few seconds of archive errors made a chain node replay from genesis

**Found by** a model tester of the operator's tools. Every holder of a shard had lost its disk, and S3 gave 503 to reads for 8 s while listing worked.

**Cause.** Any failure passed a snapshot over for good. The code assumed that an outage fails the listing too.

**Fix.** Only an object that is missing, damaged or wrong does. After any other failure the whole job is tried again.

**Test.** `a_snapshot_that_cannot_be_read_for_a_while_is_waited_for` in `crates/chain/tests/node/moves.rs` failed without the fix. The finder's script now passes.

**Cost.** An object that can never be read keeps the node waiting, with the cause in its log, until the operator removes that object.
