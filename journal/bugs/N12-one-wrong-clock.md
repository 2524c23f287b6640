# N12: one wrong clock moved final time

**Found by** a model tester of what the code relies on. A machine with a voter and a builder was a year ahead, and another voter restarted.

**Cause.** With two answers the builder's own clock was the third, so that machine had two votes.

**Fix.** Two clocks count only if they agree within 2 s. Otherwise the builder counts on from the last agreed time. Taking the earlier of the two would let one slow clock stop time.

**Test.** `nor_does_a_machine_that_has_the_builder_and_one_of_the_two_voters_left`. **Cost.** A builder that starts while only two voters answer, and disagree, waits.
