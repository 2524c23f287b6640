# N116 and N117: voters in doubt elected a leader

**Found by** a model tester of the log's fixes. After a power cut, two voters started without their mounts while the third was behind. The log rightly waited or stopped.
When the disks were put back, their final slots and receipts were erased (N116). Restarting a voter instead ended the wait, and the receipts were gone with no `vouch` (N117).

**Cause.** A doubt ([N4](N4-log-goes-back.md)) only kept the leader from serving, because the guard asked the leader how far the log went. So the lagging voter was elected.
Its blank entry of a higher term outranked the longer logs, and it refilled the empty disks, which were the only sign of the loss.

**Fix.** A voter with an open doubt answers no Raft message. The guard asks every voter to replay the entries that it holds, and compares the newest log, which is the one
that the floors let win. Nothing is written, so every start finds the same doubt.

**Not chosen.** Storing the doubt: that is a new format, and leaves N116. Advising to move the other disks aside: a mount that returns at the next boot reads no advice.

**Also.** The same tester suspected that a torn first batch in a segment of version 2 had come to count as corruption. It had, if the first prefix was lost. It is dropped again.

**Tests.** `the_newest_disks_lose_nothing_when_they_are_put_back`, `the_wait_for_emptied_disks_outlasts_restarts` and
`after_a_segment_of_version_2_a_lost_first_prefix_is_torn_unless_more_was_synced`.

**Cost.** A cold start elects after its 1 s of listening and not during it. If the voter with the newest log dies in that time, the others wait for it or for `vouch`.
A voter that has been away since genesis counts as emptied, so with one more lost disk of three the log waits for `vouch`. One storm in 700 met that, and the storms now vouch then.
