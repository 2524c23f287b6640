# N594: one cut link left a gateway's sends unanswered

**Found by** a model tester who checked a record of clients' requests.

**How it showed.** A gateway that was cut off from only the builder, or only the log's leader, gave code 4 after 30 s.

**Cause.** Only those two can decide a forwarded send, and the gateway had no other way to them.

**Fix.** From rules 5, a gateway's connection to a builder or log node that has not opened in 300 ms is also tried through each voter, with TLS from end to end. It closes once the direct way works. Following another voter was not built: it mends only the leader's link, and a receipt still needs the leader to name its branch.

**Test.** `a_gateway_reaches_the_builder_through_a_voter_until_its_own_link_heals`, whose first call fails with the relay off. The tester's case now gets a receipt after 3.1 s, or a refusal after 2.8 s.

A link that is slow but open is [N686](N686-slow-builder-link-leaves-sends-unanswered.md).

**Cost:** a voter carries that gateway's traffic meanwhile. A node that is merely slow to shake hands can be reached through a voter for 5 s, and calls in flight then fail once.

**Resets.** A firewall that resets connections looks like a stopped node. Trying voters at every refusal would cost them a handshake every few milliseconds for each dead node, and delay the news of its death. So they are tried after 1 s of refusals, and then every 5 s, for at most 1 s. The test is `a_gateway_reaches_the_builder_past_a_link_that_resets_connections`.
