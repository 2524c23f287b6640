# U8: copies of one directory passed as shared

- **Found by:** a model that reviewed the known bugs.
- **Showed:** by reading: records left the log with two copies on local disks.
- **Cause:** copies have the same id, and a second writer's check found the first writer's own copy.
- **Fix:** the writer leaves a random token with each record, and the reader must find it. Each node overwrites its own, so none is ever deleted.
- **Test:** `if_each_machine_has_a_copy_of_the_directory_no_record_counts_as_archived`, in place of a test that accepted two copies.
- **Cost and limits:** one small synced write and one call for each record. The check began with records of rules 5, and covers all now that no older peer is let in. Such copies therefore stop archiving until they are joined, and each voter's scrub then reads every older record. A first version asked the node's own view of the cluster's version, and failed the test: a node that has just started does not know it.
- **Untested:** the check of a record from before rules 5. With a genesis of rules 4, the test passed without it too.
