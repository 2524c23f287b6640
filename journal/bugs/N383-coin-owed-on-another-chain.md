# N383 and N385: a call to a delegated account took coin that its revoked send needed (N385 is open)

**Found by** a model tester of [N331's fix](N331-cheap-send-loses-its-nonce.md). Both are older than that fix.

**N383.** An account's revoked `run` from chain 1 paid with its coin on chain 2. A sweep of it on chain 2 passed that, and the payment finally reverted. The redo guarded an account only for sends whose home is that chain.
Now it does so for its signer's sends on every home. `a_call_takes_no_coin_from_a_send_that_is_owed_on_another_chain` tests it, and was not run without the fix.

**Cost.** A revoked call to a delegated account waits behind that signer's waiting sends on any chain.

**N385.** The order was a sweep that had to wait, a refill and the account's payment. The refill passed the sweep, which then took its coin too, and the payment was dropped. No fix was tried.
It is [K6](../../README.md#known-issues): whatever passes a waiting transaction can change what that does. Only strict order prevents it, and then one costly call stops every chain. It has no expected failure but K6's.
