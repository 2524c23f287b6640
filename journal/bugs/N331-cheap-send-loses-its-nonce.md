# N331: in a redo, a delegated account's `CREATE` took the nonce of its own revoked payment

**Found by** a model tester of the core. An EIP-7702 account made vaults for its callers. Its 21,000-gas payment waited behind its own costly call, and two revoked calls that made vaults passed it.
The payment was dropped, both vaults moved, and five coins for Alice's vault became final in Bob's.

**Cause.** A batch may reach a [hidden account](N223-factory-address.md) if it passed no transaction that may have raised that account's nonce. One that used under 36,800 gas was taken to raise none. But every transaction raises its sender's.

**Fix.** A transaction that is passed also counts for its own sender's account, whatever its gas. So later revoked calls can take neither its nonce nor its coin.
Counting it for its whole chain would have made every waiting payment hold up the creations of its frame.

That first fix missed an account that only a competing transaction delegates, since no frame shows its code. Any call, new or revoked, could then drop its sends. So an account that has code now is also hidden while it is owed a send.

**Tests.** `a_revoked_call_takes_neither_the_nonce_nor_the_coin_of_a_cheap_send_that_waits` and `whatever_waits_its_sends_and_its_creations_keep_their_nonces`, which runs random frames, failed before.
`an_account_that_a_competing_transaction_has_delegated_keeps_its_owed_nonces_too` failed with the first fix. On a cluster such a call dropped the payment before, and now waits.
On a cluster the tester's script now ends with the payment final and both vaults where they were.

**Cost.** In a redo that has given up its order, revoked calls to a delegated account wait behind any of its sends that waits. In any redo, a frame takes one more look at each account that it reaches.
