# N133: one failure slowed the archive's mending

**Found by** a model tester of restore's fixes. After a chain node's restart, each missing record takes 4 s and fails.

**Cause.** A record needs its child's hash, and the one that failed is tried again only after the last.

**Fix.** Every round tries each missing record whose child is there, and goes on below it. The others take turns, with one failure a round.

**Test.** `a_record_that_failed_is_tried_in_the_next_round_and_one_that_is_lost_holds_up_no_other`. **Cost.** A record that is lost for good is logged every 4 s.
