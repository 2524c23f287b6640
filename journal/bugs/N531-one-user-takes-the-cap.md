# N531: one user could take every day's cap

- **Found by:** a model tester of the bridge.
- **Showed:** the oldest withdrawal was unpaid after nine days.
- **Cause:** each day went to whoever claimed first.
- **Fix:** a first claim takes a place in a line, which each day's cap releases from the front. Capping the net outflow lost: a deposit in a day's last block defeats it. A large withdrawal now holds up later ones for as many days as it needs.
- **Test:** `stepClaim` in the invariants, and `test_aLaterWithdrawalCannotTakeTheCapFromOneThatWaits`.
- **Cost:** a large withdrawal holds up later ones in its token, and a first claim also stores its place in the line. It needs a new portal, so one of 0.4.0 keeps the fault. Its gas was not measured.
