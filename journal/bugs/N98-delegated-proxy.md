# N98: a program forwarded a call to an account that delegates to a proxy

**Found by** a model tester of the clients. With no fault, a valid transaction got a reverted receipt. The verifiers rejected the record, so every chain had a reorg and the builder was fenced.

**Cause.** The tracer took the delegate's code for a proxy, where the machine reverts with "cannot delegate". The learner's trial should have caught that, but compared only
the gas that the receipt shows. The calldata's floor hid the difference, and both runs ended at an undeclared chain.

**Fix.** The tracer leaves such a call to the machine, and the trial also compares the gas spent.

**Test.** `a_call_to_an_account_that_delegates_to_a_proxy_is_not_forwarded`.
