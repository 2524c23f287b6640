# N651: a new disk could not copy from a healthy holder while the archive was down

- **Found by:** a model tester of the operator's tools.
- **Showed:** the node stayed unready for the whole outage, so the shard had one copy.
- **Cause:** the copy asked only the log for the headers since the archived index, and the log had left the older ones to the archive.
- **Fix:** when the log fails, the copy walks down from the copied slot through its sources' headers. Each must have its child's parent hash, and end at the chain roots where its child begins. The state is still checked against the log's own roots. Older shard roots rest on the source's checksums, as they do when voters mend a record. A holder that failed to give a block is asked again if the log fails too.
- **Test:** `new_disks_copy_from_each_other_while_the_archive_is_down`, which failed without it.
- **Cost:** in an outage each such header is fetched twice. If the log has already deleted the read window's first record, the copy waits until the window has moved on.
