# K17 and K27: a redo has no bound in time (fixed in part)

**Found by** model reviewers of the known limits. Calls whose cold keys follow their hot state, or that spend the same gas on slower instructions, keep a redo open for as long as they run (K17).
A call that turns costly holds it open until it is overdue, and transactions with EIP-7702 authorizations wait that long (K27).

**Cause.** A redo's limits are in gas and rounds of reads, so that a slow machine drops nothing valid.

**Why it is left.** Both are lateness. Other signers pass the redo, slots are sealed and become final, and a send that waits is refused and never executes. A limit in time would drop valid transactions that have receipts,
which is worse. [The journal of costly redos](../costly-redos.md) has the options.

**Fixed in part.** Every call that diverged could take 20 ms free of charge. What it takes over 6 ms now comes from a shared 2 s, and then counts as an excess. That margin is apart from the main budget, so that one costly call does not cost the others theirs.
Below 6 ms neither the engine nor a frame gives a time, so nothing shows that a call has slowed. `calls_that_each_turn_a_little_slower_share_a_budget_too` fails without it.

**Cost.** Once both are spent, a call that diverges and takes 6 to 20 ms, beyond its own allowance, fails where it used to run.

**Tests.** `known_k17_…` and `known_k27_…`.
