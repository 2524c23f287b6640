# N49: a builder cut off from one role kept its epoch

**Found by** model testers of the promises and of the log. With its links to all gateways or all chain nodes cut, no send was served for as long as the cut lasted.

**Cause.** Heartbeats depended only on the execution loop and the log.

**Fix.** Five times a second the builder asks two gateways to call it back, and calls two chain nodes. If a role is silent it asks the standbys whether they reach both, tries every node itself once more,
and then asks a fit standby to take over. If no standby answers and it has lost the gateways, it stops its heartbeats, but only in an epoch in which it had reached one.

Giving way whenever a role is silent would have moved the epoch at each restart of a lone gateway, perhaps to a standby that is worse off. Calling the gateways would have missed a cut in the direction that they use.

**Tests.** `a_builder_that_has_lost_a_role_gives_way`, and `but_the_epoch_does_not_go_round_when_the_standby_has_lost_it_too`. In the testers' cases the first receipt now comes after about 0.8 s.

**Cost.** About 30 small calls a second. A builder that had lost the chain nodes and every standby kept its epoch until [N130](N130-builder-loses-one-shard.md).

**Later.** Reading this beside [N47](N47-added-builder-unreachable.md) showed that both sides used the config that they started with. An older gateway could not call an added builder back, so that one gave way, and no older builder asked it for relief.
Now a request to call back carries the address, and builders, gateways and chain nodes introduce themselves to builders, twice a second. A fenced builder also lets an added one go first.
Test: `a_builder_that_was_added_later_relieves_another_and_keeps_its_epoch`.
