# N1627: web3.py throws at every event of `flotilla_executedReceipts` (open)

- **Found by:** a model tester of the clients.
- **Showed as:** web3.py 8.0.0 raises a `TypeError` about the field `status`. It reads five other feeds.
- **Cause:** web3.py guesses an event's kind by its keys, and takes a top-level `status` for geth's `syncing`. This feed gives bare receipts.
- **The fix to try:** an option for arrays of receipts, as `transactionReceipts` gives.
- **Test:** N1627 in `tests/clients/known-clients.test.mjs`.
