# N505: voters from backups forked final history once shards had moved

**Found by** a model tester of the log. With no vouch, 144 final transactions vanished while the chain nodes that had them were running.

**Cause.** After a full stop the voters asked the chain nodes of their old log and old config. Those had been drained, and answered slot 0. That passed as evidence that nothing newer existed.

**Fix.** A holder with no shards is no witness, and each shard needs one. A starting chain node also tells the voters how far its disk has come, so one that they do not know holds them back too. That word only ever counts against the log, and a vouch overrides it.

A log that has verified no slot since genesis or a restore needs no such witness, because its chain nodes may still be building their shards. Backups from that time are caught only by the archive or by a running chain node.

**Test.** `voters_from_backups_wait_for_the_nodes_that_shards_have_moved_to`, first with the new holders down and then with them up.

**Cost.** A full stop in which every copy of some shard is lost now takes a vouch.

**Still open.** Suppose that the old holders were replaced while dead, and come back with disks as old as the backups. If the new holders are down and there is no archive, nothing in reach shows the later history.
