# N159 and K30: coins at a proxy were lost for good

Closed by version 4 of the rules, in which waiting coins have no payer: see [Crossings fail safely](../safe-crossings.md).

**Found by** a model tester of the clients. An exchange opened a proxy and had the receipt. After a reorg a customer's payment passed the redo of that `open`, met no code, and succeeded.
A SELFDESTRUCT to an open proxy stranded coins too.

**Cause.** Before it is opened, nothing can tell a proxy's address from any other. Afterwards it forwarded only the value of each call.

**Fix.** From version 3 of the rules, a call with no value and no data forwards the proxy's whole balance, as the caller's payment. The machine and the judge have the rule apart, and the engine
runs such a call plainly.

**Rejected.** Forwarding in `open` needs the far chain declared, and would let one wei make anyone's `open` fail. Adding the balance to the next payment would change what its target is told.
Holding every payment to an empty account through a redo would let one reorg stop all new users.

**Left.** The payment still succeeds without arriving, until someone makes that call. A target that credits its payer credits that caller. The package's `throughProxy` avoids it, by opening and paying in one `run`.

**Tests.** `an_empty_call_forwards_the_coins_that_an_unopened_proxy_got_from_version_3_of_the_rules` and `what_was_learned_on_an_empty_proxy_does_not_serve_one_that_holds_coins`. Each failed with
the rule in the machine alone. **Cost.** Such calls get no programs.
