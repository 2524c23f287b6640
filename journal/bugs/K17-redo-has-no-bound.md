# K17 and K27: a redo has no bound in time (open)

**Found by** model reviewers of the known limits. Calls whose cold keys follow their hot state, or that spend the same gas on slower instructions, keep a redo open for as long as they run (K17).
A call that turns costly holds it open until it is overdue, and transactions with EIP-7702 authorizations wait that long (K27).

**Cause.** A redo's limits are in gas and rounds of reads, so that a slow machine drops nothing valid.

**Why it is left.** Both are lateness. Other signers pass the redo, slots are sealed and become final, and a send that waits is refused and never executes. A limit in time would drop valid transactions that have receipts,
which is worse. [The journal of costly redos](../costly-redos.md) has the options.

**Tried and undone.** Every call that diverges may take 20 ms free of charge. In 24ed20e9, what it took over 6 ms came from a shared 2 s, and then counted as an excess.
Once both budgets were spent, a call of 6 to 20 ms that had a receipt failed where 0.4.0 promised to run it. A model reviewer of the tests found that. It bounded nothing either, since below 6 ms neither the engine nor a frame gives a time.
With 2,000 calls of 19 ms it saved no time on the test's clock (61 s against 46), because each needed a dry run to fail. It was never released.

**Tests.** `a_changed_call_of_under_twenty_milliseconds_runs_whatever_others_have_spent` guards the promise: with that commit, 155 of 2,000 ran. Two `known_k17_…` show the stalls.

Cost: none against 0.4.0.
