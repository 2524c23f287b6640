# N130: a builder that lost one shard's holders kept its epoch

**Found by** a model tester of takeover's fixes. Sends that needed a cold key were refused for as long as the cut lasted, beside a healthy standby.

**Cause.** `relief.rs` was content with any one chain node.

**Fix.** Builders count the shards of the log's placement for which some holder answers. One gives way to a standby that reaches more than it does itself, both before and after asking. The count rises with each move, so the epoch cannot go round.
Requiring a standby to reach every shard would have let one dead shard stop all relief.

A builder that can serve nothing and can ask no standby now stops its heartbeats whichever role it has lost, which was the rest of [N49](N49-builder-cut-off-in-part.md). One that still serves some shards does not: its successor might serve none ([N165](N165-one-shard-and-standby.md)).

**Tests.** Two more cuts in `a_builder_that_has_lost_a_role_gives_way`, and one in `but_the_epoch_does_not_go_round_when_the_standby_has_lost_it_too`.

**Cost.** Five small calls a second to every chain node, not two of them.
