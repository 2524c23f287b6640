# N1627: web3.py throws at every event of `flotilla_executedReceipts`

- **Found by:** a model tester of the clients.
- **Showed as:** web3.py 8.0.0 raises a `TypeError` about the field `status`. It reads five other feeds.
- **Cause:** web3.py guesses an event's kind by its keys, and takes a top-level `status` for geth's `syncing`. This feed gives bare receipts.
- **Fix:** `arrays: true` gives arrays of receipts, as `transactionReceipts` does. It cannot be the default, since that would break every reader of the feed. Adding fields until web3.py guesses another kind would make the receipts false.
- **Test:** "web3.py reads the feed of executed receipts".
