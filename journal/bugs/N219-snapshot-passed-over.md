# N219: a few seconds of archive errors made a chain node replay from genesis

**Found by** a model tester of the operator's tools. Every holder of a shard had lost its disk, and S3 gave 503 to reads for 8 s while listing worked.

**Cause.** Any failure passed a snapshot over for good. The code assumed that an outage fails the listing too.

**Fix.** An object that is missing, damaged or wrong does so at once. For other failures a job has 12 more tries, two seconds apart.

**Failed attempt.** Trying for ever. A model tester of the fixes made one object fail at every read, and the shard was never rebuilt. `a_snapshot_that_can_never_be_read_is_passed_over` covers that.

**Test.** `a_snapshot_that_cannot_be_read_for_a_while_is_waited_for` in `crates/chain/tests/node/moves.rs` failed without the fix. The finder's script now passes.

**Cost.** An object that can never be read delays a rebuild by 25 s, or about a minute on S3. A longer outage of only those reads still leads to a replay.
