# N686: a slow link to the builder left sends unanswered

- **Found by:** a model tester of the clients.
- **Showed:** with a round trip of 2.2 or 3 s from one gateway to the builder, each send of the first 5 s got code 4 after 30 s.
- **Cause:** the builder refused those sends as late, but the gateway gave up each poll for refusals after 2 s, before its answer came.
- **Fix:** that poll waits 30 s. A connection that falls silent still fails it in under 4 s. The poll for the builder's reports keeps its 2 s, so such a gateway still turns unready, and does not draw sends that it can only refuse.
- **Not built:** closing the connection after repeated timeouts, to open it through a voter. A busy or paused builder times calls out too, and would get handshakes and copies of batches when it can least afford them.
- **Test:** `refusals_are_collected_though_every_answer_takes_over_two_seconds`, which failed without it. The tester's case now gets refusals within 4.3 and 5.9 s.
- **Limit:** a link that is slow but open is not bypassed, so its sends are refused.
- **Cost:** an attempt to connect that this poll begins is given 3 s, not 2, and the lookup of the builder's name has longer too.
- **On the stream:** that test went with the poll. "the builder's refusals arrive though all that it says takes over two seconds", in `cut-off.test.mjs`, now shows the same on a real cluster.
- **Readiness:** with a round trip of 1.5 s that gateway stayed ready, since pulses show only delays beyond the quickest. It now pings the builder each second, and is unready while three answers in a row took longer than a send's deadline. One late answer is any pause. The tests are that one, and `only_answers_that_keep_coming_late_make_a_gateway_unready`.
