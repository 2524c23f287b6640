# N583: a gateway that was made full got no reads, and added gateways got another port

**Found by** a model tester of a launch. Both followed the manual.

**Cause.** Sending gateways took `sends_only` from their own configs. `plan --add` took the first port from the first node that was left.

**Fix.** `sends_only` is in the [roster](../roster.md). The first port comes from all the nodes. A first attempt counted the new nodes too, which have no ports yet, and so fell back to 8545. Its test used that port, and passed.

**Test.** `a_gateway_that_is_made_full_gets_the_reads_of_those_that_only_send` and `an_added_gateway_has_the_first_port_after_the_first_node_is_removed`.

**Cost:** one flag in each entry of the roster, beside [the roster's](../roster.md#cost). The first port is worked out only in `plan`. Not timed.
