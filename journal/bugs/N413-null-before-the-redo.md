# N413: a revoked transaction's receipt was `null` at once

**Found by** a model tester of the clients, in 61 of 1,300 requests made just after `flotilla_reorgs` on a gateway that only sends. The manual promises a wait of 2 s for the redo.

**Cause.** The full gateway asked whether the transaction awaited a redo before it caught up with the log, and so before it knew of the reorg.

**Fix.** If the answer is `null` and the branch changed meanwhile, it starts again. Catching up first would have cost every receipt one more round trip.

**Test.** "a revoked receipt is waited for…" in `sends.test.mjs`. Without the fix it is a race, which failed on the first run. **Cost.** None.
