# N615: the live feed still skipped logs

**Found by** a model tester of N540's fix. A slow subscriber beside one with another filter lost up to 57 of 60,000 logs.

**Cause.** That fix assumed that a cursor's entry is on a chain that its reader fetches. A cohort's page can end on another member's log, and the count within that entry then passed over later entries' logs.

**Fix.** The count ends with its entry.

**Test.** `tiny_pages_from_nodes_that_fetch_different_chains_add_up_to_one_scan` now also stops at any log.

**Cost:** one more binary search where a page resumes. No format changes. Not timed.
