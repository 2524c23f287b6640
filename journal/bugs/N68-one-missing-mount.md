# N68: one log machine without its mount stopped the index and snapshots

**Found by** a model tester of restore.

**Cause.** An object always went to the same log node, the first "not found" was believed, and the keeper retried one shard for ever.

**Fix.** A write that no other machine can read passes to the next node. An object or folder is absent only if two machines say so. A shard that fails goes last.

**Tests.** `a_record_in_one_nodes_local_folder_does_not_count_as_archived`, which used to allow the failure. An absent object takes more requests.
