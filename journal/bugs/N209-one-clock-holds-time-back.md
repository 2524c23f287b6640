# N209: one wrong clock kept timestamps stale with no limit

**Found by** a model tester of the fixes. All clocks were 30 s slow, and all but one machine's were corrected. Timestamps stayed 32 s old, even if that machine had only a verifier.

**Cause.** The fix for [K12](K12-two-wrong-clocks.md) let one clock that had not been set outvote any number that had.

**Fix.** If the clocks differ and only one machine backs the old time, the builder asks every node, and takes the time of most machines. Machines that were set ahead count only if they are half of the config's, so that silence does not help two wrong ones.

**Impossible.** On three machines, two clocks that are corrected forward look just like two that are set wrong. That one clock may be wrong is a promise, so the median wins there, as in 0.2.0.

**Left.** Such a correction waits while no more than half of all machines answer with it. [N257](N257-half-of-the-clocks.md) made the rule that strict.

**Test.** `one_clock_does_not_hold_back_the_correction_of_all_others`. It replaces `time_jumps_only_once_every_clock_has`, which demanded the bug. Two other tests in `client/clocks.rs` got a fourth machine.

**Cost.** K12 is open again on three machines. While one machine alone backs the old time, each reading asks every node.
