# N158: a stuck verifier slowed finality with short slots (fixed in part)

**Closed** by [leases](../health.md).

**Found by** a model tester of the core. With slots of 500 ms and one verifier cut off from the chain nodes, the window filled and two thirds of sends were refused.

**Cause.** It kept its share, which others take over after 2 s. They worked on three records at once, so at most three were verified in 2 s.

**Fix.** Verifiers work on 4 s of records at once, from three to the eight that the log lists. Default slots are as before.

**Not chosen.** Taking a share over at once after one was late: under load that would repeat work that is only slow.

**Left.** Slots of about 250 ms or less, and several stuck verifiers that are next to each other in the order of handing on.

**Tests.** `a_stuck_verifier_does_not_slow_finality` and `known_n158_a_stuck_verifier_does_not_slow_the_finality_of_the_shortest_slots`. **Cost.** With slots under 1.3 s, a verifier that is behind holds more records.
