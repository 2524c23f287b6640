# N593: no send passed the redo of a busy slot

**Found by** a model tester of execution.

**How it showed.** While a slot with 1.7 billion gas was redone, unrelated payments were refused, and a takeover's first receipt took 6.1 s.

**Cause.** The gas that the slot still owed was taken from a frame's limit, which is capped at 2^30, instead of from the slot's. That left nothing.

**Fix.** Take it from what the slot has left, and then apply the cap.

**Test.** `a_stranger_passes_the_redo_of_a_busy_slot_unless_that_was_full`.

**Cost.** A busy slot's redo now shares the builder with new sends, as a quiet one's always did, and so takes longer.

**Without the fix.** With the owed gas taken from the frame's limit, the test failed because the stranger did not execute.
