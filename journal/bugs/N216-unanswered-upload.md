# N216: one unanswered upload on each log node stopped archiving for an hour

Closed by [limits on every call](../s3-faults.md).

**Found by** a model tester of the operator's tools. An S3 server took uploads for 15 s and never answered them. No counter grew, and no alert matched.

**Cause.** [N14](N14-slow-archive.md)'s fix gave large requests an hour, and a node archives one record at a time.

**Fix.** A write has the limit that its read-back has: 5 s, more for its size, and as long as the record has waited. So each try is longer, and a slow store is still served.
An upload that was given up goes on, and the next try finds its object.

**Test.** `uploads_that_are_never_answered_are_made_again` in `crates/log/tests/cluster/archive.rs` failed without the fix. The finder's script now passes.

**Cost.** On a store that takes under 5 MiB/s, a record's first tries may overlap.

## Reads

`restore` sets no limits of its own, so one large read that S3 never answered held it for an hour.

**Fix.** A large read that gets no byte for 60 s is made again, twice at most, and then fails. That holds for log nodes too. A download shows its progress, so a slow one needs no growing limit, and never starts over.

**Tests.** `a_large_read_that_is_never_answered_ends_within_ten_minutes` and `a_large_read_is_made_again_and_may_then_be_slow`. Both failed without the fix.

**Cost.** A store that always takes over 60 s to begin a large answer is not served. Small answers already had 30 s.

**Left.** `restore` still waits up to an hour for one large *write* (`known_n216_…`), and for a mount that hangs. It can be interrupted and run again.
A second try was not added: S3 may refuse it as a conflict while the first is open, which counts as "the object exists", and `set_aside` would then delete the only copy.

**N423.** A model tester of the fix found that a read which fell silent after 180 s was not made again, for the library's default limit on retries. That limit is now the read's own.
Only the tester's script shows it, since it takes over four minutes.
