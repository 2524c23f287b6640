# K64: the builder's simulation let signers pass each other in any redo (fixed in part)

**Found by** a model reviewer of the tests.

**Cause.** The judge could not tell whether a redo was on schedule.

**Fix.** The simulated log notes when it commits each event. No frame may deal with a place ahead of an owed one until the redo's grace has passed since the last reorg or takeover.

**Test.** `every_transaction_gets_one_right_outcome` fails if a redo gives up its order after 300 ms. With that fault planted, 52 of 64 seeds failed.

**Cost.** None outside the tests.

**Left.** The row also listed cases that the engine's tests lack, which were not looked at.
