# N404: after two restores by 0.2.0, the given-up history can be taken for the live one (open)

**Closed** by [named histories](../histories.md).

**Found by** a model tester of the operator's tools. A machine had missed the second of two restores by 0.2.0, which was from an older backup. After an upgrade and the loss of the other voters,
`restore --force` set the live history aside: all 773 final payments. It printed `LOST:`, and the files were renamed, not deleted.

**Cause.** The higher branch is taken for the later history. 0.2.0 took a restore's branch from its slot, so its second restore can have the lower one.

**Not fixed.** No fix was tried. Timestamps could order the two, but only those of each branch's first slot, since a given-up history may have run on. Disks drop that slot's header.
Moving aside the disks that missed the second restore avoids it.

**Test.** `known_n404_the_second_restore_by_0_2_0_is_the_later_history`, a unit test of that order.
