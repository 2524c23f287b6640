# N210: a restored log forgot a revocation that late chain nodes remembered

**Found by** a model tester of the fixes. After a restore and a `vouch`, the voters restarted one by one before the chain nodes returned. A revoked operator's key then made a reorg.

**Cause.** The fix for [N195](N195-revocations-after-a-restore.md) took revocations only if the voter had started in doubt.

**Fix.** After every start, a voter takes what two chain nodes remember, however late they answer. A cluster's only chain node is still believed just in a doubt.

**Test.** `a_voter_that_restarts_beside_a_leader_takes_the_revocations_of_two_late_chain_nodes`. **Cost.** Two chain nodes' keys together can revoke others at any voter's restart, not only at a cold start.
