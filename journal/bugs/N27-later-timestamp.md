# N27: a redone transaction that nothing passed got a later timestamp

**Found by** a model tester of the promises: the last of 6 s of long calls reverted on its deadline.

**Cause.** Old timestamps ended with the first pass, though transactions that had stepped out were still owed. **Fix.** The last old timestamp holds until the redo ends.

**Test.** `one_that_has_stepped_out_does_not_get_the_present_time`. **Cost.** None.
