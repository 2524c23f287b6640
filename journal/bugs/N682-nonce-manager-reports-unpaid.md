# N682: viem with a `nonceManager` reported payments that were not made

- **Found by:** a model tester of the clients.
- **Showed:** 596 receipts for 587 equal payments after three failed estimates, and 1,787 for 1,295 under a quota.
- **Cause:** after any failure viem resets the manager, which then repeats nonces that are in flight. [N544](N544-equal-payments-in-viem.md)'s fix did not vary a fill that was given its nonce, so that a retry would be the same bytes.
- **Fix:** a fill varies whenever the tip is left to it. The manual has always said that a call which signs gives new bytes each time.
- **Test:** "equal payments at once…" has a payer with nonce managers, and failed without it.
- **Cost:** signing again with one nonce now gets `nonce too low`, where it could get the first receipt.
