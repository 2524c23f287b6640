# N1772: a vote's call ran out before its round did

- **Found by:** `syncs_that_always_take_nearly_a_second_cost_an_election_one_round`, after other changes gave its seeds new runs.
- **Showed as:** an election took 9.9 s, of 8 allowed. A voter's write waited behind three other syncs, and its answer came just after the call's 4 s.
- **Cause:** the first round gets 4.8 s, and its votes had a shorter limit of their own. So the round was wasted.
- **Fix:** a vote may take as long as that round. Of 300 seeds, 7 took over 8 s before, and 3 do now, at 8.3 s or less. 0.6.0 had 4.
- **Left:** those three. The test's own 24 seeds pass, but a later change can move one past the limit.

A second test failed then too: `a_leader_whose_disk_has_lost_the_only_body_of_an_entry_stops_and_does_not_commit_it`. It took 100 ms to mean that the leader had an entry, which was false in 5 seeds of 60 on 0.6.0. It now waits until a follower asks for the body, and passes 100 seeds of 100.
