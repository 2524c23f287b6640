# N21: `flotilla_revisions` was silent on a guest chain

**Found by.** A model tester of the gateway.

**How it showed.** A payment to chain 2 from chain 1 was dropped, and a subscriber at `/chain/2` heard nothing. Reading showed the same for one that
was redone without reaching chain 2.

**Cause.** A listing names only the home chain, and "a chain with no item has no receipt" cannot be seen from one chain's URL.

**Fix.** The ledger takes the chains from the abandoned slots, as in [N20](N20-revisions-false-drop.md). On a chain's URL, `dropped` now means that
the chain has lost its receipt.

**Test.** `ledger/tests.rs`: `a_drop_is_told_to_every_chain_…` and `a_chain_is_told_when_…`; `tests/clients/exchange.test.mjs`.

**Cost.** As N20.
