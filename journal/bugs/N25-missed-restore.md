# N25: a chain node that missed a restore served lost blocks

**Found by** a model tester of restore. A final block had the logs of transactions that never happened.

**Cause.** As [N24](N24-foreign-store.md), with the comparison held up by an outage of the archive. Gateways took blocks unchecked. A node that ran through a restore, cut off from the log, never compared at all.

**Fix.** As N24, and a gateway compares each whole block with the digest in the log's header. That cannot cover state, the index, one part of a block, or a block that a node calls empty.
So every reader's client has a `Vetter`. After an answer it asks the node for its final record, and compares that with the log's. Once the record is on the branch that the log had when the reader started, or a later one,
the node is trusted for the reader's life, since readers stop at a restore. Relays vet the owners, and count only once they are trusted so themselves. Chain nodes vet those that they copy from, or leave a shard to.

| Option | Outcome |
|---|---|
| Compare once, before the first read | A node that was paused at the fork passes, and then finalizes lost slots from its socket's buffer. |
| A node refuses reads while it has no log | Stops final reads in every outage of the log. |
| Stamp answers with the restore's epoch | Two restores at one slot have the same. |
| Fetch the header of each block that is called empty | Up to 10,000 reads of the archive for one `eth_getLogs`. Only another history has a wrongly empty block: a store's files have checksums, and a block that a file lacks comes from the log. |

**Tests.** N24's, `a_block_is_refused_unless_it_has_just_its_headers_parts`, `a_chain_node_that_is_cut_off_through_a_restore_is_not_believed`, and the last three in `crates/view/tests/relays.rs`.

**Cost.** A gateway hashes each old block that it reads. A reader asks for the log's status once. If the log was never restored or vouched for, that is all. Otherwise each node is compared once, and for some slots after a
restore, or after a reorg just before the reader started, each read takes a second round trip.

**A regression.** An empty store names slot 0 with a zero hash, which counted as another history, so emptied chain nodes waited 20 s for each other. A model tester of the fixes found it. Such a node is now believed so far.
