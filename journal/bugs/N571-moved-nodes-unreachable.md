# N571: moved nodes were ready, and nobody reached them

**Found by** model testers of the log and of a launch. Moving the builders, chain nodes or voters in turn stopped the network.

**Cause.** Running nodes dialled the addresses in the config that they had started with. A chain node's check had voters call an address that no reader used.

**Fix.** A node gives its address to the [roster](../roster.md) before it is ready, and connections follow it. A call back goes the way that other calls do. A builder is ready only if a gateway can call it.

**Test.** `nodes_that_move_are_reached_by_those_that_keep_running`, and the seeded test beside it.

**Cost:** a builder that no gateway can call is not ready, nor is a node that has yet to give its address. It also has [the roster's](../roster.md#cost). Not timed.
