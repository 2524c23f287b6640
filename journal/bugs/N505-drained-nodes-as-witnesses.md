# N505: voters from backups forked final history once shards had moved

**Found by** a model tester of the log. With no vouch, 144 final transactions vanished while the chain nodes that had them were running.

**Cause.** After a full stop the voters asked the chain nodes of their old log and old config. Those had been drained, and answered slot 0. That passed as evidence that nothing newer existed.

**Fix.** A holder with no shards is no witness, and each shard needs one. A starting chain node also tells the voters how far its disk has come, so one that they do not know holds them back too. That word only ever counts against the log. A vouch overrode it, which was [N620](N620-vouch-overrides-running-holder.md).

A log that has verified no slot since genesis or a restore needs no such witness, because its chain nodes may still be building their shards. Backups from that time are caught only by the archive or by a running chain node.

**Test.** `voters_from_backups_wait_for_the_nodes_that_shards_have_moved_to`, first with the new holders down and then with them up.

**Cost.** A full stop in which every copy of some shard is lost now takes a vouch.

**Old holders too.** They may have been replaced while dead, and come back with disks as old as the backups. So voters in doubt ask every node for its [roster](../roster.md), and wait for any chain node that their log has not recorded. The test is `voters_and_holders_from_backups_wait_for_a_chain_node_that_only_a_verifier_remembers`.

**Still open.** That shows nothing if the backups are from before rules 5, or already list the new holders as spares, or if no node in reach has a newer roster. It also takes a network with no archive, whose new holders are all down.

**Closed in 0.6.0.** An archive that was briefly down was enough to lose final payments too. Voters now [know that their disks are copies](../witnesses.md), and then wait for every role's bookmark. The tests are `each_other_role_holds_back_voters_and_chain_nodes_from_backups` and `voters_and_holders_from_backups_wait_though_no_other_node_runs`.
