# N580: `revoke` beside `voters remove` broke the majority

**Found by** a model tester of the log. With one of five voters hung, the log stopped.

**Cause.** The operator's command checked the quorum, and the voters could change before its entry was written.

**Fix.** The leader checks a revocation in the same turn that changes of voters take. Those changes count a revoked voter as gone, even if it has yet to stop.

**Test.** `the_leader_refuses_a_revocation_that_would_leave_no_quorum`.

**Cost:** before a revocation the leader asks each voter that it may hit, for up to 500 ms, and then whether the others are ready. Changes of voters wait meanwhile. A voter's key cannot be revoked while that would leave no quorum. Not timed.

**Without the fix.** With the leader's check taken out, the test failed because the revocation succeeded. When a change of voters did not first honour the log's revocations, `a_change_of_voters_does_not_count_on_a_revoked_one_that_has_yet_to_stop` failed because the removal succeeded.
