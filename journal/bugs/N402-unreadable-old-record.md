# N402: an old record that could not be read still stopped `restore`

**Closed** by [named histories](../histories.md).

**Found by** a model tester of the operator's tools, with a server that answered 403 for old records, as for cold storage. N388's fix had missed two readers.

**Cause.** The search for splits read from the first record on, and the check of each branch read the records beside its first slot. Both passed any error up.

**Fix.** The search for splits passes over such a record if it is older than those that are needed. Where a neighbour cannot be read, the newest record is asked in its place.
That can only turn "given up" into "cannot tell", and N400's rule then writes nothing.

**Left.** It still stops, with no node's data changed, if the unreadable record is next to a missing or given-up one, or is no older than a claim that an earlier run left in `salvage/`.
The search for splits passes over unreadable records one at a time.

**Test.** `the_oldest_records_may_be_out_of_reach_though_a_branch_begins_among_them`, which failed without the fix.
