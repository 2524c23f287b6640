# N1752: viem's wait for a receipt throws in a redo of over 70 s (open)

- **Found by:** a model tester of N1300's fix, which caused it.
- **Showed as:** `waitForTransactionReceipt` threw for an ordinary payment that was then redone. 20,000 such waiting lookups also filled a gateway's core.
- **Cause:** a lookup by hash now waits, and then fails, for every revoked transaction, and not only for keyed ones.
- **Kept,** because N1300 reported a payment that never ran.
- **To try:** answer `null` at once for a revoked transaction with no key.
