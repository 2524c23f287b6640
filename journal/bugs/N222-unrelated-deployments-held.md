# N222: the fix for N221 held up unrelated deployments

**Found by** a model tester of the fixes. Behind a stranger's costly call, one user deployed a vault and another paid into it. Every deployment in the redo then waited 15 s, and a call that passed a held one reverted for good.
With 500 wallets made with value, the redo became overdue and dropped two valid transactions. No release had it.

**Cause.** [N221](N221-payment-passes-deployment.md) judged a batch by its net changes, so a payment after its deployment looked like one before it. It then hid every owed account, in every pass.

**Fix.** The survey notes the first frame that left each account with code. A batch has reached an account too soon only if it passed a transaction that may create it, and either left it with no code or gave it code from another frame.
The offer runs again with only those accounts hidden. That may hold up further creations, so it repeats; the eighth rerun hides all. A transaction that waits for an earlier frame's account is not run again until that frame has been tried.

**Tests.** `a_deployment_and_a_payment_to_it_pass_a_strangers_costly_call` and `a_payment_that_waits_for_a_deployment_holds_up_no_other_deployment`. On a cluster the vault's users were redone in 1.5 s and the wallets in 1.8 s, with nothing dropped.

**Cost.** Only in a redo that has given up its order: up to eight reruns of an offer, where there was one. The balance check that caused this also caught a payment between two `open`s of one proxy.
[N223](N223-factory-address.md) has the rule that replaced this one, and closed that gap.
