# N560: a lookup gave `null` just after `already known`

**Found by** a model tester, about 13 times in 800 on busy cores.

**Cause.** A send is pending before its signer is recovered, and the lookup needed the signer.

**Fix.** The lookup recovers the signer itself. Making `already known` wait would have left the same gap after code 4, and after a status of `pending`.

**Test.** "a transaction that is already known can be looked up at once".

**Cost:** each `eth_getTransactionByHash` of a pending transaction recovers a signature. Not timed.
