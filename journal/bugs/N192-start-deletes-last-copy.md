# N192: a chain node's start deleted the last copy of final slots

**Found by** a model tester of the operator's tools. Three log disks were lost, and `restore` said to start the nodes as usual. The log then missed frames, `restore --replace-log` refused, and `--force` gave up four final slots.

**Cause.** Opening a store removed the files of slots after its final one. Since [N126](N126-start-before-restore.md) the log confirms the store's head first, but that does not show that it still has the later frames.

**Fix.** Those files move to `store/leftovers/`, where only `restore` reads them. They go once the node has applied every record that the log has.

**Rejected.** Leaving them in place until they are overwritten. A node that gives up its shards and gets others would take them for final slots' files, and a torn witness would stop it.

**Test.** `chain_nodes_keep_their_sealed_slots_until_the_log_has_given_them_again`. **Cost.** Some renames and syncs at a start.
