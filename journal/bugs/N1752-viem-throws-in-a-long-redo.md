# N1752: viem's wait for a receipt throws in a redo of over 70 s

- **Found by:** a model tester of N1300's fix, which caused it.
- **Showed as:** `waitForTransactionReceipt` threw for an ordinary payment that was then redone. 20,000 such waiting lookups also filled a gateway's core.
- **Cause:** a lookup by hash now waits, and then fails, for every revoked transaction, and not only for keyed ones.
- **Fix:** a revoked transaction with no key gives `null`, after the same 2 s as its receipt. ethers stops sooner for those, at the account's nonce, which waits for the redo. Lookups now wait for the redo's frame, and no longer search every 50 ms.
- **Limit:** for a keyed transaction, `null` makes ethers name a false replacement and an error makes viem throw. The error stays, since it is no wrong answer.
- **Test:** "only the lookup of a keyed transaction fails while it awaits its redo".
