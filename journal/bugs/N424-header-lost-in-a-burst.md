# N424: just after a burst of final slots, a sound log was "not answering"

**Found by** cluster tests, in which `status` failed now and then. That was first put down to a busy machine. But the message had no context, so it came from the read of a header, and at once.

**Cause.** The ledger keeps four final slots. When more become final together, as after a stall, the older ones leave it before any voter has synced their listings. A reader then found the slot nowhere.

**Fix.** A reader that finds a recent slot nowhere asks again for 3 s.

**Test.** `a_header_is_found_while_slow_disks_store_a_burst_of_final_slots`. Three of its four seeds failed without the fix.

**Cost.** If a recent slot is really lost, the error comes 3 s later.
