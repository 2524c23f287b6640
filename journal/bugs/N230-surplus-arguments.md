# N230: some methods ignored surplus arguments

**Found by** a model tester's lead, and a test that tries every method in the manual.

**Cause.** The table of arities left out the node's methods and the uncles'. Sends, `eth_unsubscribe`, an overlapping poll and a receipt that awaits a redo
never consulted it.

**Fix.** All refuse them with -32602.

**Test.** `whole-answers.test.mjs`: "every method in the manual…".

**Cost.** None.
