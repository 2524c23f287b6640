# N676: one voter's stale clock set the network's time back

- **Found by:** a model tester of the core.
- **Showed:** with one of three voters down, another woke from 60 s in which its clocks had stood still. The network's time fell by 60 s, for ten times as long, and a call met a deadline that had passed.
- **Cause:** a silent voter counts as early, so the median was the stale clock. The leader then took the count nearest to that, with no limit.
- **Fix:** a count is set back at once only if the median would stand whatever the silent voters showed. Otherwise it slews.
- **Left:** for as long as one voter is down and another's wall clock is behind, time runs a tenth slow. If that voter's count is stale too and it leads, time is as far behind as it is. Two clocks cannot show which is right, and following the later one would let a fast clock move timestamps ahead for good. `known_time_keeps_pace_…` shows the first.
- **Test:** `nor_does_it_set_them_back_while_another_voter_is_down`. It was not run without the fix. The tester's case was, and failed.
- **Cost:** none measured. A count that is ahead by itself is corrected more slowly while the median is not sure.
