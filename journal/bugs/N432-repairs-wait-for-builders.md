# N432: needless repairs held up the one that finality needed

**Found by** the log's simulation. An unrelated change shifted its timing, and seed 7 of `voters_that_each_lack_a_role_lead_in_turn_and_finality_goes_on` stalled.
Before that change, seeds 216 and 594 of 600 did.

**A wrong guess** was that leaders handed over too soon. Longer terms only moved the failures to three other seeds.

**Cause.** Verifiers reached one log node, which was cut off from the builders and so got its bodies by repair. Its audit works from a list that is a second old.
Seventeen frames on it had since been archived and deleted, so for each it asked both builders, and waited for each to time out. The frame that the verifiers needed waited for the next audit.

**Fix.** A node asks the builders only for a body that the log still needs. All of 700 seeds then pass. The test is unchanged.

**Cost.** Up to three calls to the leader for a body that no log node gave.
