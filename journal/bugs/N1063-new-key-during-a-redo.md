# N1063: a new nonce key's pending nonce was too low during a redo

- **Shows:** on a network from before rules 6, where a new key starts at the account's own nonce. A reorg moves that nonce back, and the redo moves it on again. `flotilla_getNonce` answered in between, and the send got `nonce too low`.
- **Cause:** the read waited only for revoked transactions of the same key.
- **Fix:** on such a network it waits for all of the signer's, as a read of the account's own nonce does. A key that is in use may so wait needlessly, but its send would have waited for the same redo.
- **Test:** `a_new_key_waits_for_the_accounts_own_nonce_only_where_it_starts_from_that`.
