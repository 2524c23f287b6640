# N8: nobody noticed that the archive lacked archived records

**Found by** a model tester of backup and restore, who moved the archive as `plan` advised. Records written between the copy and the
restart were missing. Their receipts failed, and a later `restore` gave up 83 final slots.

**Cause.** Nothing looked at a slot again once it counted as archived.

**Fix.** Each voter looks for every newly archived record, and after its start for the last 65,536. It writes a missing one again from the
log's frames or the chain nodes' blocks, checked against the next record's parent hash. It first asks the other log nodes, so one with a missing mount
does not fill its own disk. What it cannot mend counts as an archive failure. `restore` fills gaps too. `plan` now says to stop the log's nodes for the last copy.

A listing would find older gaps too, but takes gigabytes after a year, and no node has copies that old.

**Tests.** `records_that_go_missing_from_the_archive_are_written_again` in `crates/log/tests/cluster/archive.rs`, and
`chain_nodes_make_up_for_what_the_archive_lacks` in `crates/cli/tests/cluster/restore.rs`.

**Cost.** One or two `HEAD` requests a second from each voter, and 32 more for up to 35 minutes after its start.
