# N1300: viem gave a waiting keyed send another key's receipt

- **Found by:** a model tester, from a public report about another chain's nonce keys.
- **Showed:** `waitForTransactionReceipt` reported success for a payment that never ran.
- **Cause:** viem takes a block's transaction for the replacement of a pending one if sender and nonce are equal, and every key starts at 0.
- **Fix:** `eth_getTransactionByHash` does not show a keyed transaction while it is pending, so viem has nothing to compare. The package's chains also give viem the key. Showing another nonce in blocks was rejected, because clients rebuild the hash and the signer from those fields.
- **N1690:** on a chain that the package did not define, a pending transaction with no key could still be matched with a keyed one. Now none is shown. No stock tool needs that, since a send gives its hash only once it has executed. After a drop ethers can still name the wrong replacement. It takes the first transaction in a block with that sender and nonce, and no block can show other values.
- **Cost:** a pending transaction shows only in its status and its raw bytes.
- **Test:** "viem does not give a waiting send…" and "on the package's chains, viem takes…".
