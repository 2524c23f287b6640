# N216: one unanswered upload on each log node stopped archiving for an hour

**Found by** a model tester of the operator's tools. An S3 server took uploads for 15 s and never answered them. No counter grew, and no alert matched.

**Cause.** [N14](N14-slow-archive.md)'s fix gave large requests an hour, and a node archives one record at a time.

**Fix.** A write has the limit that its read-back has: 5 s, more for its size, and as long as the record has waited. So each try is longer, and a slow store is still served.
An upload that was given up goes on, and the next try finds its object.

**Left.** `restore` still waits up to an hour for one large read. It can be interrupted and run again. `known_n216_…` shows it.

**Test.** `uploads_that_are_never_answered_are_made_again` in `crates/log/tests/cluster/archive.rs` failed without the fix. The finder's script now passes.

**Cost.** On a store that takes under 5 MiB/s, a record's first tries may overlap.
