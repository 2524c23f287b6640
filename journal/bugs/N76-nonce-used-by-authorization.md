# N76: a nonce that an authorization had made next waited 5 s

**Found by** a model tester of the promises, on an idle cluster.

**Cause.** Only an earlier transaction of the same sender, or the deadline, ended the wait for a nonce.

**Fix.** After a frame with authorizations, the pool wakes each waiting sender whose account that frame has brought to its nonce. A delegated account whose code closes the gap by a CREATE, in a frame with no authorization, waited until [N166](N166-nonce-used-by-create.md).

**Test.** `a_nonce_that_an_authorization_has_made_next_runs_in_a_second`. **Cost.** A lookup for each account that such a frame writes.
