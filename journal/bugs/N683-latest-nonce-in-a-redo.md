# N683: during a redo, `cast send --sync` got the receipt of the payment before

- **Found by:** a model tester of the clients.
- **Showed:** with the builder killed just before each reorg, cast reported 8 equal payments and made 4.
- **Cause:** cast reads its nonce at `latest`, and [only `pending`](N149-pending-nonce-in-a-redo.md) waited for a redo. So it signed the revoked payment's bytes again.
- **Fix:** both wait while the redo may use that nonce. Balances and storage still show the state so far.
- **Test:** `a_pending_nonce_waits_for_a_redo_only_if_that_may_use_it` asks at both tags, and failed without it.
- **Cost:** such a read waits up to 8 s, and then gets -32002. During a redo, every nonce at `latest` takes a read's turn.
