# N691: a vouch overrode a running chain node that had another final record

- **Found by:** a model developer of the log's guard, by reading.
- **Showed:** a vouch for a silent node let the log serve, though a chain node had told it of a different record for a final slot. The voter's own message advised that vouch.
- **Cause:** that conflict was on the same list as the nodes that had not answered.
- **Fix:** it now holds the log whatever is vouched, and names the node and the slot.
- **Test:** `a_vouch_passes_over_a_silent_holder_but_not_one_that_has_another_final_record`, which failed without the fix.
- **Cost:** a voter remembers the answer, so it must be restarted once the wrong directory has been moved aside.
