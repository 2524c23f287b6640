# N157: with one slow disk, the log never elected a leader (fixed in part)

**Found by** a model tester of the core. One follower's syncs took 300 ms. When the leader died, the two others elected nobody.

**Cause.** A round takes several syncs, and the timeout was fixed at about 225 ms. So each round was cut off by the next.

**Fix.** The second term in a row with no applied entry gets 600 ms, and each later one twice as much, up to 4.8 s. The tester's scripts then had gaps of 2.0 s, and 2.9 s with five slow voters.

**Not chosen.** A longer timeout slows every failover.

**Syncs of 2 s.** After [a second fix](../health.md), 8 of 48 seeds still elected nobody within 30 s. A round took five syncs, because openraft stores each vote again once it has won, and handles no message meanwhile. That second write shuts out no leader that the first does not, and a restarted voter never resumes its office. So it now changes only memory. All 48 then passed, but on the next build one did not. In all, 1 of 178 runs failed. So `so_do_nearly_all_voters_whose_syncs_take_two_seconds` allows three of 48.

**The cause of those.** One failing seed, with five voters, was traced. Three stood together, and each voter stored their votes in turn, so the round took three syncs. But a first round is given at most 4.8 s, and two rivals stood again just as the third had won. The next round was split, and a rival with a longer log stood against the winner of the one after. Giving the first round longer was not tried: one stalled sync would then lengthen a failed round on healthy disks too, and rivals could still spoil later ones. `known_n157_…_in_one_round` shows the repeated rounds at 2 s in every run.

**Left.** A vote's call times out after 4.8 s, so disks whose syncs always take about that long elect nobody (`known_n157_…`).

**Test.** `slow_disks_still_elect_a_leader`. **Cost.** A third round begins about 0.4 s later than it did.

**Limits that follow the syncs.** A first round now gets its five syncs in full if two voters' syncs were that slow, so one stalled sync still lengthens nothing. A vote's call waits for five of the candidate's own. At 2 s, 45 of 48 elections then took at most 11 s, and the slowest 26 s. At 4 s, four seeds of eight elected a leader within 30 s and kept it. Rivals still split the other rounds. `most_of_them_need_one_round` holds the gain.
