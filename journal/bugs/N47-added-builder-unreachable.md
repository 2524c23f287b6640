# N47: no gateway reached a builder that `plan --add` had added

**Found by.** Model testers of shards and of the set-up.

**How it showed.** It took over, and no send was served again, while every node was ready.

**Cause.** A gateway looked the lease's holder up in the config that it started with.

**Fix.** Builders introduce themselves to every gateway in their config, twice a second (`crates/net/src/directory.rs`). Of any two nodes, the later
one's config has the other, so that covers every pair.

**Rejected.** An address in the lease: it changes stored Raft entries, and does nothing for [N65](N65-added-full-gateway-unused.md).

**Test.** `crates/cli/tests/cluster/sending.rs`: `it_finds_a_builder_and_a_full_gateway_…`.

**Cost.** Two small calls a second from each builder to each gateway. Log nodes still ask only the builders in their own config for a body that no log
node has.
