# N4: the log went back unnoticed

**What was left is closed, down to the open slot (K1),** by [named histories](../histories.md).

**Found by** a model tester of the log. Two voters of three lost their disks while the third was behind. 243 receipts vanished with no reorg, and the network hung.

**Cause.** Rejoining took the survivor's log for the floor, as if no peer could have forgotten anything, and the survivor never doubted itself. With five voters the same mistake
lost entries with only two disks: the two emptied voters counted each other among the three that they had to hear.

**Fix.** Only voters that are sure count in a survey. With too few, the starting voter waits for all and raises a doubt with each ([K2](K2-old-disks-fork.md)). A follower that looks for a leader
says how far it has come. If the log lacks that, then or at any later poll, the voter stays up, serves nothing and says so. If most disks are empty, every builder must have kept running, or the operator vouches.

**Not chosen.** Exiting: a service manager restarts voters and followers alike, and the evidence is only in their memory. Rebuilding the lost entries from a builder:
it has bodies, but not the verdicts, epochs and reorgs between them.

**Block hashes after `vouch`.** The surviving log filled its open slot again under the same hash. Now a vouch for emptied or silent voters opens that slot again with a reorg, on a branch from the clock.
The voters pass that branch on with the clearing, and the leader commits it before it shows the tip. They keep it only in memory, so it is missed if all of them stop in between.
A vouch for a chain node or the archive alone gives up no entry, and changes nothing. The test is `a_vouch_for_a_silent_voter_begins_a_new_branch_and_keeps_every_receipt`.

**What cannot be done.** Old disks that lack only unfinal entries look just like a power cut, once every follower has restarted too.

**Tests.** `a_log_that_lacks_what_a_running_follower_saw_says_so_and_does_not_serve`, `with_most_disks_empty_and_no_builder_to_ask_the_log_waits_for_the_operator` and
`two_emptied_voters_of_five_wait_for_the_third_that_has_their_entries`.

**Cost.** The receipts are named as lost, not recovered. Two of five voters that restart together while a third is down wait for it.
At first, voters that waited still elected a leader, which was [N116](N116-election-in-doubt.md).
