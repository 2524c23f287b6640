# N26: a gateway that ran through a restore answered from the lost history

**Found by** a model tester of restore. It gave a receipt for a payment that did not happen.

**Cause.** A follower knew its place only as an index. It took a new start below its own final slot, and on a log that had gone back it would have waited and then gone on in another history.

**Fix.** A poll carries a digest of the ledger as of its index, which the leader compares with its own. A follower that must start again first has its last final record confirmed, and compares epochs, which a restore moves on by 2²⁴. Otherwise it gives no more events, and its role exits. Verifiers follow for this alone.

**Wrong guess.** At first a follower started afresh at a restore that kept its final slots. But the placement's version starts again too, so such a node would ignore later moves of shards.

**Tests.** The log's `lineage` tests. Each command costs the log one small hash, and a poll 32 bytes each way. A follower that fell far behind may wait for the archive.
