# N646: an estimate came from before a redo, and its call ran after it

- **Found by:** a model tester of clients' records.
- **Showed:** during a redo, viem called a contract whose deployment had been revoked. It got 21,000 gas, and failed for good.
- **Cause:** only the `pending` nonce waited for a redo. Calls ran on the half-redone state, which no conflicting send ever sees.
- **Fix:** a call's state lacks every key that the abandoned frames wrote, until the redo ends. Reading the nonce first was rejected, since it misses what others wrote. A first form covered only estimates, until N654 showed that plain calls need it too.
- **Test:** "a call or an estimate waits for a redo only if it reads what that may write", which failed without it.
- **Cost:** such calls wait for the whole redo, even if their keys are back sooner, and fail after 8 s. Plain reads of a balance or a storage key do not wait.
