# N149: the `pending` nonce went back during a redo

**Found by.** A model tester of the clients.

**How it showed.** After a plain reorg, viem and ethers signed the next withdrawal with the nonce of a revoked one. They reported success, and the payee got nothing.

**Cause.** The nonce came from the rewound state. It left out the revoked transactions, which run before any new one of their signer.

**Fix.** A `pending` nonce waits while an unfinished redo may use it, by a revoked transaction, a competing one or an authorization in either. After 8 s it fails with -32002.
Other signers are answered at once. Each chain's owed nonces are decoded at the first question, from the abandoned parts, which a gateway that starts during a redo now keeps too.

Counting the owed nonces without waiting would leave a gap whenever one is dropped. Waiting for the whole redo would stop every stock wallet during a long one.

**Test.** `a_pending_nonce_waits_for_a_redo_only_if_that_may_use_it` failed before the fix on a full, a restarted and a sending gateway. Also `nonces_are_owed_at_home_…` in the ledger.

**Cost.** None outside a redo. A signer whose transaction was dropped waits until the redo ends.
