# N1464: a history server showed given-up payments as final

- **Found by:** a model tester of payments and history.
- **Showed as:** after `restore --force`, a running server gave the status, receipt, logs and listing of a payment that the network no longer had.
- **Cause:** only payments asked whether the archive still had the server's newest record. Every other read could come from a cache.
- **Fix:** the mirror's ledger, with which every read of a block begins, fails while that is in doubt. See [one rule of freshness](../one-rule-of-freshness.md).
- **Cost:** cached reads fail too while the archive cannot be read. The server still exits only once the network has passed its height, and until then each error says to restart it.
- **Test:** "a history server that runs on gives no receipt that a restore has given up" in `tests/clients/known-operators.test.mjs`.
