# N637: three moves still need the new config on other machines (open)

**Found by** a model tester of the roster. Each showed twice, and none loses data.

| Move | What happens | Cause |
|---|---|---|
| A builder's host changes before its first start | A gateway that was planned with it cannot reach it, though both are ready | The leader never saw the planned address, so the gateway's config wins |
| Builders move under rules 4, and the network rolls back | 0.4.0's gateways reach no builder | They read only their config |
| A node takes a host that another has left | It exits, saying that a port is used twice | Its own config still has the other there |

There is no test but the finder's script.

The gateway in the first move now gives receipts, probably since it reaches the builder through a voter when a link resets connections. So its expected failure is now a plain test, `a_builder_that_moves_before_its_first_start_…`. The other moves have none.
