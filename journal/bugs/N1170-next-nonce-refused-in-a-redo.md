# N1170: in a redo, a next nonce got `earlier_nonce_refused` though the one before would run

- **Found by:** `check`, once, as `held-up`.
- **Cause:** the builder shed a resend of a revoked transaction, and took that for a gap. It forgot such a gap only if the state showed the nonce as used, and the reorg had set the state back.
- **Fix:** a nonce that the redo may still use is no gap.
- **Cost:** until the keys of a redo are read, a send behind a true gap waits for its nonce instead of being refused at once.
- **Test:** `a_resend_that_a_redo_has_outlasted_costs_the_next_nonce_nothing`.
