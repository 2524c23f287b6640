# N556: a gateway that started during a redo announced false drops

**Found by** a model tester of clients' records, for reverted crossings that were redone unchanged.

**Cause.** A revert has an entry on the far chain, but no receipt. Inherited frames counted entries.

**Fix.** They count the chains that list the transaction, as held slots do.

**Test.** `an_inherited_revert_has_no_far_receipt_to_lose`.

**Cost:** one more set of chains in memory for each inherited transaction. No format changes. Not timed.

**Without the fix.** With entries counted again, the test failed on a loss on the far chain.
