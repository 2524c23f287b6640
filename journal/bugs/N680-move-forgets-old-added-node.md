# N680: the move to rules 5 did not wait for a node that was added under 0.4.0 (fixed in part)

- **Found by:** a model tester of upgrades.
- **Showed:** the network moved 6 s after that node stopped for its own upgrade, so it could not hold the rules with `--rules 4`.
- **Cause:** 0.4.0 does not enrol, and the leader's config lacked the node. The leader knew it only while it called.
- **Fix:** until the roster is recorded, a leader waits for every such node that it has heard, unless it is removed or revoked.
- **Not chosen:** putting it in the hints, which outlast a leader. An entry needs an address, which the node never gives.
- **Left:** a leader that is elected while the node is down does not know of it (`known_n680_…`).
- **Test:** `a_stopped_node_that_never_enrolled_holds_the_rules_until_it_is_removed`. Without the fix it failed, because the node was not awaited. So did the tester's case.
- **Cost:** a set of names on the leader.

**Closed** by [the cutover](../cutover.md): no older node takes part, and nothing is built under older rules.
