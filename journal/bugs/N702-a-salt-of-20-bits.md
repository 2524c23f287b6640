# N702: two equal commands on a stale node shared a receipt, once in a million

- **Found by:** a model that reviewed the salt.
- **Cause:** only 20 random bits of the fee cap told two such transactions apart.
- **Fix:** the signature takes 256 random bits, as RFC 6979's additional data, and the salt is gone.
- **What lost:** a salt in the gas limit too. A curfew lets a withdrawal through only with an exit's exact gas.
- **Test:** `equal_transactions_never_share_a_hash` in `crates/bridge`.
