# N101: a holder with a hung or full disk counted as a copy

**Found by** a model tester of the core. Frames stayed at two copies while every node was ready, and losing two other disks lost final records.

**Cause.** A frame names its third holder before that has synced, and repair counted every holder that reported to the leader.

**Fix.** A node that lacks a frame asks its holders whether they have synced it, and counts only those. Not counting full nodes at all would have copied their whole history again.

**Test.** `the_copies_of_a_live_holder_with_a_hung_disk_are_made_up`. **Cost.** With over three log nodes, each asks the others once a second and once a final slot.
A node that stands in is still taken on trust, and one with a hung disk still says that it is ready.
