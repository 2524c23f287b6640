# N1522: ethers called a paid keyed send cancelled

- **Found by:** a model tester of wallets.
- **Showed:** during a slow redo, `wait()` threw `TRANSACTION_REPLACED` for a payment that became final.
- **Cause:** `eth_getTransactionByHash` gave `null` for a revoked transaction. ethers then searched the blocks for its sender and nonce, and found another key's.
- **Fix:** that lookup waits for the redo, as a nonce does, and then fails. Showing the transaction as pending would not have stopped the search.
- **What is left:** once a transaction has been dropped, or lost in a vouch, ethers is right that it did not run, but can name another key's as its replacement. If that is an equal payment, it says `repriced`.
- **Cost:** the lookup can take 8 s, and in a longer redo `wait()` can throw that error.
- **Test:** "ethers does not take another key's nonce for the replacement…".
