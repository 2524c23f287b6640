# N676: one voter's stale clock set the network's time back

- **Found by:** a model tester of the core.
- **Showed:** with one of three voters down, another woke from 60 s in which its clocks had stood still. The network's time fell by 60 s, for ten times as long, and a call met a deadline that had passed.
- **Cause:** a silent voter counts as early, so the median was the stale clock. The leader then took the count nearest to that, with no limit.
- **Fix:** a count is set back at once only if the median would stand whatever the silent voters showed. Otherwise it slews.
- **Test:** `nor_does_it_set_them_back_while_another_voter_is_down`. Without the fix it failed, with time 60 s back. So did the tester's case.
- **Cost:** none measured. A count that is ahead by itself is corrected more slowly while the median is not sure.

## A slow wall clock

- **Showed:** with one voter down and another's wall clock 10 minutes slow, time ran a tenth slow. After 240 s an expired deadline was met.
- **Fix:** if the median is not sure and every count is over 2 s past it, time slews back only as far as most voters' clocks ask. No count may run over 2 s ahead of the earliest.
- **Not chosen:** correcting only when all answering clocks agree on the direction. A clock that drifts ahead takes its own count along, so that would bring [N338](N338-drifting-clocks.md) back. Slewing right to the earliest count would lose a message's delay in each round. Both lost on paper.
- **Left:** while a voter is down, time still follows another whose count is as far behind as its wall clock: one that drifts slow, or was paused and has not had its clock set since. That gives the same readings as a right voter beside one that drifted ahead, and following the later one would move timestamps ahead for good. A voter that restarts meanwhile takes that stale count at once, as a model tester of the fix found. Refusing a count from before the last timestamp might stop that, and was not tried. Two `known_n676_…` tests show these.
- **Test:** `time_keeps_pace_while_one_voter_is_down_and_anothers_clock_is_behind`, which failed without the fix. The tester's `slowclock` case is now right.
- **Cost:** while a voter is down, time that is already ahead stays so if one of the other two clocks is as far ahead.

## The rest

- **Fix:** [a panel of other nodes' clocks](../network-time.md#a-panel-and-stale-counts-n676-n677) settles what was left, and a stale count is dropped.
- **Tests:** `the_panel_tells_a_paused_voter_…` and `a_stale_count_is_neither_taken_nor_kept` replace the two expected failures.
