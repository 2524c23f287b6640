# N522: a portal with no checkpoint kept its genesis coin

- **Found by:** a model tester of the bridge.
- **Showed:** it froze, and nothing could pay.
- **Cause:** every way out needed a checkpoint or a message.
- **Fix:** `refundGenesis` pays the deployer.
- **Test:** `stepRefund` in the invariants, and "a portal that never had a checkpoint".
- **Without the fix:** with `refundGenesis` always reverting, `stepRefund` failed on "the portal refused". The cluster test was not run so.
