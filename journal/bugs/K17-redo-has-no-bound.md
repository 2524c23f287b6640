# K17 and K27: a redo has no bound in time (open)

**Found by** model reviewers of the known limits. Calls whose cold keys follow their hot state, or that spend the same gas on slower instructions, keep a redo open for as long as they run (K17).
A call that turns costly holds it open until it is overdue, and transactions with EIP-7702 authorizations wait that long (K27).

**Cause.** A redo's limits are in gas and rounds of reads, so that a slow machine drops nothing valid.

**Why it is left.** Both are lateness. Other signers pass the redo, slots are sealed and become final, and a send that waits is refused and never executes. A limit in time would drop valid transactions that have receipts,
which is worse. [The journal of costly redos](../costly-redos.md) has the options. No fix has been tried since.

**Tests.** `known_k17_…` and `known_k27_…`.
