# N1312, N1462: a publisher deleted whole exports that it could not read

- **Found by:** two model testers, of the platform and of the index.
- **Showed as:** a publisher started while its store answered 503 to reads of exports. It deleted 58 of 60, newest first.
- **Cause:** two failed reads count as a bad sector, and the check of the bucket's history deleted those as damaged, with no bound.
- **Fix:** [one rule](../deleting.md) in `exports/src/lineage.rs`. Only an export that was read whole, and that a restored log lacks, leaves its name, and it is moved and not deleted. One that cannot be read is overwritten once its replacement is in hand. More than three in a row are an outage, and the publisher waits.
- **Cost:** a publisher that starts during such an outage stores nothing until it ends. If the newest export rots after chain nodes have dropped its witnesses, an operator must delete it.
- **Tests:** `no_failure_costs_a_true_export_or_leaves_a_false_one_hidden`, and `a_publisher_deletes_no_export_that_it_cannot_read`.
