# N289: two `revoke` commands at once shut out two voters of three

**Found by** a model tester of the operator's tools. Both commands exited 0, the log stopped, and `revoked.json` had only one of them.

**Cause.** Each checked for a quorum before the other's entry was written.

**Fix.** The leader takes an operator's revocation only if it includes all that the log has, one at a time. The loser is told to run again, and then does not count the revoked voter.
A lock on the directory would have missed two operators. The check is not in the ledger, which must apply old entries as it always did.

**Test.** `two_revocations_at_once_leave_a_quorum`. It fails without the fix. **Cost.** One more round trip for a revocation.
