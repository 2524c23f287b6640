# N126: a chain node that started before `restore` deleted what it would bring back

**Found by** a model tester of `restore`. The voters' disks were lost, and the machines started their nodes as they booted. `restore` then found no sealed slot, and printed no `LOST:`.
A slot that the log had made final, and the chain nodes not yet, went the same way.

**Cause.** Opening the store removes the files of slots after its final one, since a crash may have torn them. That came before the log's confirmation.

**Fix.** The node asks the log to confirm the store's head first, and opens the store only then.

**Test.** `chain_nodes_that_start_before_a_restore_keep_their_sealed_slots` in `crates/cli/tests/cluster/restore.rs`.

**Cost.** In a cold start, a chain node loads its store after the log has begun to serve, and no longer meanwhile.
