# N257: two wrong clocks of four or five moved time ahead while others were silent

**Found by** a model tester of the fixes. With two of four machines set an hour ahead, a third was down for 4 s, and final timestamps moved for good. N209's fix had brought that case back.
With two of five it took a restart of any node on a wrong machine, and two silent machines.

**Cause.** The builder took the time of most machines *that answered*, unless all of its backers said that they had been set and were under half of all. Exactly half passed, and a restarted node says that it was not set.

**Fix.** Where clocks differ, a time needs over half of *all* machines, so neither silence nor a restart can help it. Otherwise a running builder keeps the old time, and one that starts waits.
That holds for clocks that are set back too, which could keep time stale. A builder that starts takes the time of fewer machines only if one of them shows no sign of having been set, and any that differ were set away from that time, as their monotonic clocks show.

**Failed attempt.** At first a builder that starts waited whenever the fewer machines differed. `two_wrong_voters_neither_move_nor_stop_the_timestamp` showed that it need not.

**Not chosen.** Judging steps by machine, and no more: a reboot hides a step just as well.

**Left.** If every machine that a starting builder asks is wrong, and one has restarted all its nodes since, it sees the same as after a long stop ([K12](K12-two-wrong-clocks.md)).

**Test.** `time_moves_only_with_most_of_all_machines_…` tries three to six machines, each silent, kept or moved, and restarted in part or whole, with a running and a starting builder. It failed before the fix.
`one_clock_does_not_hold_back_…` no longer has its runs with a further machine down. On four machines those demanded this bug, and the new test has the others. Both of the finder's scripts now pass.

**Cost.** With one wrong clock and one silent machine of four, a correction waits. So does a builder that starts, if that clock was wrong before its nodes started. In general that takes differing clocks, and half of all machines or more wrong or silent.
