# K24: a call that takes longer than a slot was always refused (fixed in part)

**Found by** a model reviewer of the known limits, with 500 ms slots and P-256 at the gas cap.

**Cause.** A side thread's result counted only in the slot in which its run began.

**Fix.** The machine notes whether a run asked for the slot's number, time or randomness, or a block's hash. If not, its result holds in any slot under the same rules, once its reads are checked.

**Test.** `a_transaction_that_takes_longer_than_a_slot_executes_unless_it_read_the_slot`. **Cost.** A store for each of those instructions.

**Left.** One that does ask is still refused (`known_k24_…`). It cannot start early, since the next slot's randomness follows from this one's record. So the seal would have to wait for it,
and one user could stretch every slot, and the time to finality, for everyone.
