# U2: a freeze lost credits

- **Found by:** a model review of the manual's warnings, and CI.
- **Showed:** `refund` refused a deposit that had become a credit.
- **Cause:** the checkpoint counted it as delivered, and no key held it.
- **Fix:** `refundCredit` takes a proof of the credit in the bridge's storage, and pays the depositor. `refund` uses it by itself. A root of credits in each checkpoint lost, because attesters would then sign two formats.
- **Test:** `stepRefund` in the invariants, and "a credit is refunded".
- **Cost:** such a refund needs a node that can prove the last checkpoint's state, and pays for that proof on Ethereum. The portal now depends on where the bridge stores credits. A portal of 0.4.0 keeps the fault. Its gas was not measured.
