# N577: a needed voter did not rejoin after SIGTERM

**Found by** model testers of the log, and of public reports.

**How it showed.** A voter had SIGTERM. Before it came back, a second one stopped, perhaps after a change of voters. The log then waited with two of three voters up.

**Cause.** The first voter's farewell was kept by one peer, in memory, and held only for the same set of voters.

**Fix.** The second voter's farewell now answers for it, as long as all of its keepers say that it has not started since. So the first needs no farewell of its own, and may even have crashed. A voter that leaves gives its keepers its bars and incarnations, and is no longer sure from then on.

**Voters alone cannot do it when the second one crashes,** if that was the keeper. Let B stop, and A and C lose touch at once. To outlast a crash of either, B's disk must be able to serve with C alone, and also with A alone. Now let it serve with A, crash, go back to a copy of that disk, and reach only C. B and C see just what they would if A had crashed, so they serve without what A and B committed. A model tester of the fix confirmed that, and noted that a witness outside the voters might tell the two apart. That has not been tried. `known_n577_…`, in the log's simulation, shows this half. It crashes each peer in turn, and the one that is nearer keeps the farewell. The finder's case left that to chance, and so passed once in 64 runs.

**Tests.** `a_voter_that_comes_back_takes_the_place_of_one_that_was_stopped_meanwhile` failed in 15 of 24 seeds without the fix. `a_farewell_does_not_answer_for_a_voter_that_has_run_since` guards the other side.

**Cost.** None on the path of a send.

**The other half, in 0.6.0.** The [place in the machine's memory](../witnesses.md) needs no keeper. `known_n577_…` became `a_stopped_voter_rejoins_though_another_has_crashed_meanwhile`, in which the stopped voter's machine no longer loses power. If it does reboot while its keeper dies, it still waits (K22).
