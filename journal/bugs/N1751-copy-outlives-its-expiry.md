# N1751: a send could succeed after its `expiresAtMs`

- **Found by:** a model tester of sends. 0.6.0 has it too.
- **Showed as:** a send waited behind a nonce gap, and the same bytes came through another gateway with no expiry. The first got a receipt 1 to 2 s past its expiry, and the second -32010.
- **Cause, by reading:** the builder keeps the later expiry for all copies, and names the first as the origin.
- **Fix:** the frame names the first copy that has the latest expiry. The other is told that another copy has executed, which is true.
- **Limit:** that one is answered when the transaction is, and not at its own expiry.
- **Test:** `the_copy_that_succeeds_is_the_first_with_the_latest_expiry`.
