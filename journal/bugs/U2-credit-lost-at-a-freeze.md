# U2: a freeze lost credits

- **Found by:** a model review of the manual's warnings, and CI.
- **Showed:** `refund` refused a deposit that had become a credit.
- **Cause:** the checkpoint counted it as delivered, and no key held it.
- **Fix:** `refundCredit` takes a proof of the credit in the bridge's storage, and pays the depositor. `refund` uses it by itself. A root of credits in each checkpoint lost, because attesters would then sign two formats.
- **Test:** `stepRefund` in the invariants, and "a credit is refunded".
