# N636: the archive falls behind a slow store

**Found by** a model tester of N610's fix, on an idle network with a mock bucket.

| Slot, GET and PUT, in ms | Slots behind after 80 s | Before that fix |
|---|---|---|
| 2,500, 60, 200 | 0 or 1 | |
| 2,500, 300, 1,200 | 11 | 2 |
| 500, 60, 200 | 33 and 46 | 2 to 4 |

**Cause.** One node writes in order, and each record waits in turn for the proof's reads and its own write. Each batch also waits for its last read-back.

**Fix.** Only the write itself waits for its parent's, which is all that N610 needs. The next record is read, proved and looked for meanwhile, and the token is left afterwards. There are no batches: the writer takes each next slot from the leader's newest answer.

**Test.** `the_archive_keeps_up_with_a_store_that_takes_most_of_a_slot_for_each_record`, in the log's simulation. Without the fix every seed was 73 to 75 slots behind after 40 s.

**Cost.** The writer holds two records in memory, not one. A record's proof can be older than its write by one more write, and it is still proved again afterwards. A bucket still answers two small requests before each upload, in turn.
