# N115: a voter's key can revoke any node

**Closed:** only the operator's key revokes now, and the archive keeps revocations. The rest is as it stood before that.

**Found by** a model tester of the operator's tools.

**Cause.** Voters hand a restored log the revocations that it has forgotten, so the leader takes that entry from them.

**Why it stays.** Refusing it would protect nothing. Raft believes its voters, so a voter's key can claim a higher term and append any entry. Only revocations that the operator signs, and that every
node checks, would close that. Voters are trusted not to lie.

**Test.** `known_n115_…` in `crates/log/tests/cluster/basics.rs`, which is expected to fail.
