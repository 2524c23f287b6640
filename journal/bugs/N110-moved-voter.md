# N110: a voter with a new host was never ready

**Found by** a model tester of the operator's tools. The manual's rolling restart waited for ever.

**Cause.** The leader replicated to the address in the config that it started with.

**Fix.** After a failed call, Raft's link tries the address that the voter has reported to the log. Neither alone will do: the log's is old when all voters have moved.

**Test.** `a_voter_with_a_new_address_is_ready_before_the_leader_restarts`.
