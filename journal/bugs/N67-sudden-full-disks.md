# N67: log disks that filled suddenly stopped seals

**Found by** a model tester of the log. Two of three disks went from plenty to 100 MiB free. Receipts stayed unfinal, and sends had no outcome.

**Cause.** The builder had made a frame before it heard of that. Too few nodes took it, and every seal waited behind it.

**Fix.** After 3 s the appender fails, and the builder gives its epoch up. The next one starts without that frame, which had no receipt, and only seals.

**Not chosen.** Letting such a frame use the reserve only moves the limit, and takes Raft's room.

**Test.** `a_frame_that_full_disks_refuse_is_given_up_so_that_seals_go_on`. **Cost.** One takeover.
