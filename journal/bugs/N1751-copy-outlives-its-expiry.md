# N1751: a send could succeed after its `expiresAtMs` (open)

- **Found by:** a model tester of sends. 0.6.0 has it too.
- **Showed as:** a send waited behind a nonce gap, and the same bytes came through another gateway with no expiry. The first got a receipt 1 to 2 s past its expiry, and the second -32010.
- **Cause, by reading:** the builder keeps the later expiry for all copies, and names the first as the origin.
- **To try:** have the builder name only a copy that has not expired.
