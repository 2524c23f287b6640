# N522: a portal with no checkpoint kept its genesis coin

- **Found by:** a model tester of the bridge.
- **Showed:** it froze, and nothing could pay.
- **Cause:** every way out needed a checkpoint or a message.
- **Fix:** `refundGenesis` pays the deployer.
- **Test:** `stepRefund` in the invariants, and "a portal that never had a checkpoint".
