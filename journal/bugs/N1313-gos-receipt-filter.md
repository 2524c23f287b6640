# N1313: Go's client could not use `transactionReceipts`

- **Found by:** a model tester who read other projects' clients.
- **Cause:** Go's query has no JSON tag, so its key is `TransactionHashes`. Geth ignores case, and the gateway refused the field.
- **Fix:** both spellings are taken.
- **Test:** "a feed of receipts takes its filter as Go's client spells it".
