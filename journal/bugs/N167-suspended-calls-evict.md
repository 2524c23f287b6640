# N167: suspended calls took all client memory, and evicted a connection

**Found by** a model tester of the gateway's fixes. One socket asked for 32 walks of cold lists. One more from another client closed that socket.

**Cause.** [N141](N141-long-list-times-out.md)'s fix counts a suspended call as 32 MiB, and took that as if the call could not do without it, by evicting.

**Fix.** A call is suspended only while half of the clients' memory stays free, and never evicts. Otherwise it goes on in rounds, and asks again after each.

**Rejected.** Waiting for a place: one client's slow calls could then hold up another's.

**Test.** `work_that_can_do_without_memory_evicts_nobody_and_leaves_half_free`. In the tester's case all 33 calls are answered.

**Cost.** At most 15 calls are suspended at once. Many more long walks than that can still time out, as they did before N141's fix.
