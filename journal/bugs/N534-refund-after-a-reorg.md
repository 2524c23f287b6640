# N534: `refund` paid someone else's deposit

- **Found by:** a model tester of the bridge.
- **Showed:** after a reorg, the number that `deposit` had printed was that of another.
- **Cause:** it was printed at the first receipt.
- **Fix:** `deposit` waits until its block is finalized, and sends it again if a reorg drops it. Refunding by hash would need a receipt that nodes prune.
- **Test:** "a deposit prints the number that it has after a reorg", in `tests/clients/bridge/ethereum.mjs`.
- **Cost and limits:** the command takes about 15 minutes.
- **Without the fix:** with the number printed at the first receipt, the test failed because that was the rival's deposit.
