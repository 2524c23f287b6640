# N25: a chain node that missed a restore served lost blocks

**Found by** a model tester of restore. A final block had the logs of transactions that never happened.

**Cause.** As [N24](N24-foreign-store.md), with the comparison held up by an outage of the archive. Gateways took blocks unchecked.

**Fix.** As N24. A gateway also compares each block from a chain node with the digest in the log's header.

**Left.** A gateway cannot check one part of a block, as read for a receipt, or a state read. It does not fetch the headers of blocks that a node calls empty in a range of logs, which would take a lookup for every slot. So a chain node that runs through a restore while cut off from the log alone is believed there.

`known_n25_…` in `crates/cli/tests/cluster/known.rs` shows that. A node that refused reads whenever it lost the log would close it, but would stop final reads in every outage of the log. Readers all restart at a restore, so
each could instead compare a node's final record with the log's once, before it first believes that node. That is not built.

**Tests.** N24's, and `a_block_is_refused_unless_it_has_just_its_headers_parts`. A gateway hashes each old block that it reads.
