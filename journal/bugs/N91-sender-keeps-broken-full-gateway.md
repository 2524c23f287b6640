# N91: a sending gateway stayed with a full one that reached no chain node

**Found by.** A model tester of the clients.

**How it showed.** Every cold read failed, beside a healthy full gateway.

**Cause.** The probe asked only about the log.

**Fix.** It also says whether a copy of every shard answered the last poll. Reads move once another gateway has done better for 1 s, so a shard that
is down for all moves nothing.

**Test.** `crates/cli/tests/cluster/sending.rs`: `it_leaves_a_full_gateway_that_reaches_the_log_but_no_chain_node`.

**Cost.** None.
