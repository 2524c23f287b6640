# N200: a final block read as unverified after a restore that lost nothing

**Found by** a restore test, which once saw a zero `stateRoot` in a block that had been final. A model tester of the fixes found it too, and reorged a final payment away.

**Cause.** A gateway can hear that a slot is verified and final before any chain node does. If every voter's disk is then lost, `restore` finds the slot only as sealed. Gateways served it so until it was
verified again, and the operator could have reorged it away.

**Wrong guess.** That the test had a race. It was made to wait for the chain nodes, which hid the bug. That wait is gone again.

**Fix.** Any slot that a restore brings back as sealed may have been final. A restored log's epochs already start at its newest slot times 2²⁴, so everyone can tell which those are. A gateway applies the log's events only once they are final,
and the log refuses an operator's reorg of them. Verifiers may still reject one.

**Failed attempt.** Starting the follower only after that wait. The slots become final in a burst, so lookups then met chain nodes that were still behind.

**Not chosen.** Inferring finality from the disks: chain nodes may lack the verdict and the later slots. Reporting finality only once chain nodes have stored it, which slows every slot and stops with a chain node.

**Tests.** `a_slot_that_only_the_lost_voters_knew_as_final_is_served_only_once_it_is_so_again` and `the_operator_cannot_reorg_a_restored_slot_which_may_have_been_final`.

**Cost.** After such a restore gateways are ready a few slots later, and not before verifiers and chain nodes work. A gateway's start takes one more round trip.
