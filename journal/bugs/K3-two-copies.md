# K3: a receipt rested on two copies

**Found by** reading, and shown by a model tester of the known bugs with five voters.

**Cause.** An upload ended at any two synced copies, whatever the number of voters and wherever the two were.

**Fix.** `Safety` in `client/upload.rs`: one more copy than the voters that may be lost, counted by machine, and one outside each zone that the voters can lose. Builders refuse
transactions while the nodes with room cannot meet it. The frame's header had a like gap, which [N4](N4-log-goes-back.md) closes.

**Tests.** `a_committed_frame_outlasts_the_builder_and_any_two_of_five_voters`, and `copies_are_enough_once_they_outlast_any_minority_and_any_zone_that_may_be_lost`.

**Cost.** With five voters a frame waits for the slowest of three syncs, not the second, and 25 ms more when a holder has just failed. Nothing changes for three voters with no zones.
