# N1403: one full leader stopped seals and takeovers

**Found by** a model tester of the log. The leader's disk dropped to 10 MiB free, and the others' to 600 MiB. No slot was sealed again.

**Cause.** The others had chosen frames that the leader could not store, as in [N1405](N1405-leader-that-cannot-fetch.md). All voters under 768 MiB counted as equally bad, so it kept the lead.

**Fix.** N1405's. A disk under 256 MiB also counts as worse than one under 768 MiB. And the leader closes the stream once too few voters have room, since it then proposes no frame, not even one that is chosen.

**Tests.** `so_does_one_that_cannot_store_what_the_stream_chose_though_the_others_are_nearly_full` and `a_full_leader_hands_over_to_a_voter_that_is_only_nearly_full`.

**Cost.** None.
