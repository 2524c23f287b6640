# N238: the `pending` nonce ignored an authorization if its sponsor had an earlier send in flight

**Found by** a model tester of the fixes to sends.

**How it showed.** A relayer sent two nonces together, and the second carried an account's authorization. The account's `pending` nonce was the one that this used, so its payment got a hash and was refused.

**Cause.** [N176](N176-pending-nonce-and-delegation.md)'s fix did not wait for a send whose nonce had been found ahead of the executed one, even if the nonces between were pending.

**Fix.** For such a send the read asks for the sponsor's own `pending` nonce, and waits while that is past the send's.

**Test.** `sends.test.mjs`: "it also waits if the sponsor has an earlier send in flight" failed before the fix.

**Cost.** One more read every 100 ms of such a wait.
