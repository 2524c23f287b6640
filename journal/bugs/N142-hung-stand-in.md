# N142: a stand-in with a hung disk counted as a copy

**Found by** a model tester of takeover's fixes. With one node dead and another's disk hung, frames stay at two copies. Losing two more disks lost 5 to 7 of 50 final records.

**Cause.** `is_duty` counts a stand-in that is alive and has room, which needs no disk.

**Fix.** An audit asks the stand-ins too, and checks a slot again until three nodes have confirmed each frame. One that has not after 4 s is passed over for a minute.
A node with a disk operation over 5 s old also stops reporting, is not ready, and sends no Raft message. A leader with a hung disk had indeed stayed in office.

**Not chosen.** Reporting the hang alone leaves a stand-in that cannot fetch. Waiting for the others in the one pass would repair about a slot a second, so a second pass trails it.

**Tests.** `a_stand_in_whose_disk_hangs_is_no_copy`, `a_stand_in_that_cannot_fetch_is_no_copy` and `a_leader_whose_disk_hangs_is_not_ready_and_is_replaced`.
The new schedule showed that the test of emptied nodes could empty one that had no share yet, in 2 seeds of 500. It now waits for that share.

**Cost.** A timer for each disk operation. A frame that lacks a holder's copy costs a question to every log node. A sync of over 5 s costs the leader its office.
