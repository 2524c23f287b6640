# N78: a send that had its hash got three deadlines, and two refusals left later nonces waiting

**Found by.** A model reviewer of the design. With the shards paused, such a send was refused after over 9 s, and a sync send after 3.1 s. After `cold_reads`, the sender's next nonce waited 5 s.

**Cause.** A gateway offers a send again, twice, if it is refused for load after its sender has the hash. Each offer started the builder's clock again, and that could run for 8 s.
Refusals for cold reads, and the engine's, bypassed `shed`, which remembers the nonce.

**Fix.** No offer is made that could end over 8 s after the send came, unless its nonce is early. Every refusal for load from the pool goes through `shed`, with the sender's later nonces.

The first fix let the clock run on between offers. Under [one deadline](K33-late-outcomes.md) a second offer would then get no turn, so each has a new clock again.
Offers behind the sender's earlier pending nonce are not counted. A wallet gets those hashes at once, and would lose the tail of a queue that takes over three deadlines.

**Tests.** `a_send_that_has_its_hash_is_refused_at_the_last_deadline` and `a_refusal_for_cold_reads_ends_the_wait_of_the_next_nonce` were expected failures.
[N316 and N320](N316-hashed-send-lost.md) lengthened the wait behind an earlier nonce, and have its tests.

**Cost.** A send with a hash that waits for a redo is refused after 5.6 s, not 8, and its status says so.
