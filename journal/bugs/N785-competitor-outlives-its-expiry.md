# N785: a refunded payment ran after its signed expiry

- **Found by:** a model review of the manual's promises.
- **Showed:** a payment that "never executes" became final through `reorg --first`.
- **Cause:** only gateways read a signed expiry, and passed it on as an option of the send.
- **Fix:** from rules 6 it is a rule of validity, in the machine and in `check`. That is sound because a redo keeps timestamps, even when it overfills a slot. A failed entry is invalid too, so a faulty builder's late transaction is dropped and never has a receipt. A competing transaction gets an old timestamp, so the builder's clock judges it as well. A long call's result can outlast its slot, so the engine checks the expiry again when it takes one.
- **Lost:** marking such a transaction as having read its slot. Every long call with an expiry would then run again after each seal, and no send with one could pass a slow redo.
- **Test:** `redo::tests::costly::expiry`, the machine's `expiry`, `a_result_from_aside_is_refused_once_its_transaction_has_expired`, and `check`'s `from_rules_6_a_transaction_whose_signed_expiry_…`.
