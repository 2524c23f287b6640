# N224: calls pass a revoked change of delegate, or a proxy's first `open`

**Found by** a model tester of the fixes. Payments passed an account's owed EIP-7702 delegation to a vault, ran its old delegate, and were never credited. A call to a proxy passed its owed `open`, and never crossed, because a second user's `open` followed.

**Cause.** Only accounts with no code are hidden. And any transaction could give one its code.

**Fix.** That of [N223](N223-factory-address.md): both raise the account's nonce. A part with an authorization that ends a delegation has all of its written accounts noted, since that account is left with no code.

**Tests.** `payments_wait_for_a_revoked_change_or_end_of_a_delegation` and `a_call_to_a_proxy_waits_for_its_first_opening_though_another_follows` failed before. The tester's two scripts now pass on a cluster.

**Cost.** That of N223. A payment to any sender of a part that ends a delegation waits for that sender's transactions in it.
