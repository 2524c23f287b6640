# N634: after a restore under rules 4, the upgrade waited for removed nodes

**Found by** a model tester of the fix that added the roster. Nodes were removed under `--rules 4`, the network was restored, and the hold was lifted. The move to rules 5 then waited for the removed nodes.

**Cause.** A restored ledger does not say who was removed. Until rules 5 the roster is the leader's hints, which keep removed nodes.

**Fix.** While the roster is not recorded, a change of rules does not wait for a silent node that has a revoked key and is not in the leader's config. `remove` revokes, and a restore keeps revocations. The first recorded roster has only planned and running nodes.

**Test.** `under_rules_4_an_upgrade_does_not_wait_for_a_revoked_node_that_only_hints_name`.

**What remains.** Until rules 5, the hints still list such nodes. A reissued key looks like a removal, so the move does not wait for a node that has one, is down, and is missing from the leader's config. Nor did 0.4.0 go by more than its config and the nodes that it had heard.

**Rejected by reasoning.** Counting every such node as retired would shut out those with reissued keys.

**Cost:** the move to rules 5 can leave behind a node that is down, as described above. The leader also looks each node up among the revocations. No format changes. Not timed.

**Closed** by [the cutover](../cutover.md): no older node takes part, and nothing is built under older rules.
