# N74: resends in a long redo could stop all intake

**Found by** a model reviewer of the design, by reading.

**Cause.** Refusals that a redo holds counted towards the 131,072 at which the builder stops reading submissions. **Fix.** Only those that wait for the log count.

**Test.** `resends_that_a_redo_holds_do_not_stop_the_intake`. **Cost.** Held refusals are bounded only by what gateways keep pending.
