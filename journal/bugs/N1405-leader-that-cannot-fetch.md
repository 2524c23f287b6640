# N1405: a leader that could not fetch a body kept the lead

**Found by** a model tester of the log. The leader's link dropped packets over 1,500 bytes. The other voters chose a 40 KB frame, and no builder could take an epoch again. It was new in 0.6.0.

**Cause.** A takeover closes the stream, so the leader must fetch its tail. Every probe of a leader is small, and it looked for an heir only if too few members answered.

**Fix.** The leader is [judged by the work that it gets done](../work-done.md), and hands over to a voter that holds what it lacks.

**Tests.** `a_leader_that_cannot_get_a_body_hands_over_once_to_a_voter_that_has_it`, `a_leader_whose_heartbeats_pass_and_whose_entries_do_not_gives_way` and `the_lead_stays_if_no_voter_would_do_better`.

**Cost.** Two fields in a probe that was sent anyway. A leader that has handed over stands again 0.6 s later than the others.
