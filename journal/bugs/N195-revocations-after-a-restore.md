# N195 and K28: revoked keys worked again after a restore (fixed in part)

**Found by** a model tester of the operator's tools. A revoked operator's key made a reorg, though ten nodes still had the revocation.

**Cause.** Only voters gave revocations back to the log, and theirs went with their disks. No step copied `revoked.json`.

**Fix.** After a cold start, voters already wait for the chain nodes. They now also take each revocation that two of those remember, before they serve. The manual's first step copies `revoked.json` too.

**Not chosen.** One node's word, with which any stolen key could shut out every other. Keeping revocations in the archive would cover more, and was not tried.

**Left.** If the voters' disks and all chain nodes' but one are lost, revocations rest on `revoked.json`. The authority can only be replaced.

**Tests.** `a_log_that_has_forgotten_revocations_takes_those_that_two_chain_nodes_remember`, and `known_k28_…`.
