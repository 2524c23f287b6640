# N20: `flotilla_revisions` called a final deposit dropped

**Found by.** Model testers of the gateway and of the promises.

**How it showed.** After `reorg --first` with the same bytes, or a drop, a resend and another reorg, the feed's last word was `dropped` for a
transaction that became final.

**Cause.** The feed showed each listing in a part's `dropped` as a drop, but listings only count lost receipts. It took `revisions > 0` for "has a new
receipt", which a competing copy or a resend does not have.

**Fix.** The ledger works out what each frame revises as it applies it (`ledger/revising.rs`). A listing is a drop only if the branch has not executed
the transaction and no redo of it is owed. A transaction that has lost a receipt is announced when it executes again, by any way. The ledger remembers
at least 262,144 such transactions.

**Rejected.** Saying nothing of a listing that a second reorg carries over: a subscriber that is behind never sees the abandoned one.

**Test.** `ledger/tests.rs`: `a_transaction_whose_copy_has_executed_…` and `a_drop_is_told_to_every_chain_…`; `tests/clients/exchange.test.mjs`.

**Cost.** During a redo, a lookup in the abandoned slots for each transaction. After any drop, one more hash lookup for each transaction that a
gateway follows, and up to 40 MiB.
