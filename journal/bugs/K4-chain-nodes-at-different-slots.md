# A restore refused chain nodes that had stopped at different slots

With no archive, no voter's disk and `blocks_mib = 0`, `restore --force` twice said that too little was left.

A restore needs one run of whole records that reaches every shard's state. A node that was ahead had already dropped its blocks of the slots between. A node also drops a slot's file just before it stores the next head, so even equal heads could lack their record.

A slot is final only once some copy of every shard has given its witness. That copy is at most `max_unfinal_slots` behind. So with no archive, nodes now keep that many more slots, and sync a block before its witness. That costs two more syncs a slot. The test kills both copies of some shards, which leaves heads of 5, 5, 9 and 9. No test cuts the power for the sync.

Rolling the nodes that are ahead back would have undone final state on disk, which nothing else does.

**Without the fix.** With nodes keeping only one slot of blocks, `with_no_archive_the_state_survives_chain_nodes_that_stopped_at_different_slots` failed: `restore --force` gave up final slots and went back to slot 1, though a node had slot 6. The sync was not taken out.
