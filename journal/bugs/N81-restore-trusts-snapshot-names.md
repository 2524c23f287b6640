# N81: `restore` trusted a snapshot by its name

**Found by** a model tester of recovery. With a damaged snapshot and a damaged older record, `restore` succeeded and finality never
returned. With the index missing, final statuses failed.

**Cause.** It skipped the records before the newest snapshot's name.

**Fix.** It reads every object of the snapshot that a chain node would use, state and index. If one is damaged it checks the records that
chain nodes will need in its place, and writes damaged or missing ones again from the disks. Chain nodes rebuild the index themselves.

**Test.** `a_snapshot_stands_in_for_records_only_if_all_of_it_is_whole` in `crates/cli/tests/cluster/restore.rs`.

**Cost.** Each run of `restore` reads every shard's snapshot once, and all records since, on machines with no voter too.

While an index is rebuilt, lookups that need the lost part fail, and never say "unknown". That stays: the answer is then only in the records, and reading those is the rebuild.
`an_index_that_the_archive_has_lost_or_damaged_is_rebuilt_from_the_records` checks every answer that is given meanwhile, and `known_n81_…` shows the failures.
