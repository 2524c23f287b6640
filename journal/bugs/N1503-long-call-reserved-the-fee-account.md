# N1503: a long call reserved the fee account, which it never touched

- **Found by:** a model tester of the core.
- **Showed as:** 7% of payments to a treasury that also took the fees were refused.
- **Cause:** each side run gets a copy of that account in case it needs it, and all its keys were reserved.
- **Fix:** that account is reserved only if the last run touched it. It costs nothing.
- **Test:** `a_long_transaction_does_not_reserve_the_fee_recipient`.
