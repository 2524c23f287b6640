# U6: a token's shortfall fell on whoever came last

- **Found by:** a model review of the manual's warnings.
- **Showed:** after a rebase, early claims were whole, and new deposits paid old debts.
- **Cause:** the portal did not count what it owed.
- **Fix:** it does, refuses deposits while it is short, and pays each the same share. No stranger may settle for less, since a shortfall can pass. The owner can close a token. One that blocks the portal has no cure.
- **Test:** `stepRebase` in the invariants, and `test_aClosedTokenTakesNoDepositAndStillPays`.
