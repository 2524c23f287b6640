# N531: one user could take every day's cap

- **Found by:** a model tester of the bridge.
- **Showed:** the oldest withdrawal was unpaid after nine days.
- **Cause:** each day went to whoever claimed first.
- **Fix:** a first claim takes a place in a line, which each day's cap releases from the front. Capping the net outflow lost: a deposit in a day's last block defeats it. A large withdrawal now holds up later ones for as many days as it needs.
- **Test:** `stepClaim` in the invariants, and `test_aLaterWithdrawalCannotTakeTheCapFromOneThatWaits`.
