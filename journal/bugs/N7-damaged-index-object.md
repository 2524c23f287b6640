# N7 and K5: a damaged index object was accepted, and nothing rebuilt it

**Closed** by [proving the index whole](../proved-null.md), which says what is left. What follows describes 0.3.0.

**Found by** model testers of restore and of the code's assumptions. One torn PUT, and after the chain nodes were replaced, final receipts failed for good.

**Cause.** A retry took an object whose first byte existed for whole. The rows were then pruned, and copies took the list of chunks on trust.

**Fix.** `put_object` always has another machine read all of it back. Objects are never replaced, and a chunk's name follows from its rows, so a rebuilt one would meet the same damaged bytes. So it goes under a spare name, where `get_object` looks next. When a lookup, a merge or the cache finds a chunk in none of its places, the archivist builds the shard's manifest again from the records, a run at a time between its other work, and swaps it in when whole.

**Rejected.** Overwriting, which lets one faulty chain node destroy a good object. Rebuilding through the database, where old listings of a dropped transaction would take the numbers of newer ones. Checking every chunk in each new copy, which makes a copy's time grow with history.

**Left.** A rebuild reads every record from slot 1, starts over if the node restarts, and cannot finish if records were moved off. A row that a bug kept out of a sound chunk is still not noticed.

**Tests.** `chain_nodes_keep_objects` in the log's archive tests, and `an_index_that_the_archive_has_lost_or_damaged_is_rebuilt_from_the_records`. An object that exists is now read in full once more by each copy.
