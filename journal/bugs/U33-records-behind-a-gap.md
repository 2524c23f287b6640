# U33: 256 missing records hid all older ones

**Found by** a model reviewer of the known limits.

**Cause.** A voter [proves an archived record](../archive-ancestry.md) by hashes from its ledger, and each header lists only 256 ancestors. Its anchors were only in memory, and their headers only in the records.

**Fix.** When the scrub has proved a 256th record, it copies the header to `shards/anchors/`, named by the hash that its descendants list. A walk takes the copy if the record is gone, and checks it in the same way. Anchors on voters' disks would have been lost with a voter, or at a restore.

**Test.** `records_are_served_from_behind_any_number_of_missing_ones`, which failed without the fix.

**What remains.** Before version 4 of the rules only its child proves a record, so the one record just before a gap cannot be read (`known_u33_…`). Mending that takes a copy of every such header. A gap that is older than its anchors' copies is not spanned either.

**Cost.** One object of about 12 KB for 256 slots, and one more read of it in each pass of the scrub.
