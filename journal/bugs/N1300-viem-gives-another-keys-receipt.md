# N1300: viem gave a waiting keyed send another key's receipt

- **Found by:** a model tester, from a public report about another chain's nonce keys.
- **Showed:** `waitForTransactionReceipt` reported success for a payment that never ran.
- **Cause:** viem takes a block's transaction for the replacement of a pending one if sender and nonce are equal, and every key starts at 0.
- **Fix:** `eth_getTransactionByHash` does not show a keyed transaction while it is pending, so viem has nothing to compare. The package's chains also give viem the key. Showing another nonce in blocks was rejected, because clients rebuild the hash and the signer from those fields.
- **What is left:** N1690, on a chain that the package did not define: a pending transaction with no key can be matched with a keyed one. Hiding every pending transaction would close that, and break the tools that look one up.
- **Cost:** a pending keyed transaction shows only in its status and its raw bytes.
- **Test:** "viem does not give a waiting keyed send…", "on the package's chains, viem takes…" and the known issue N1690.
