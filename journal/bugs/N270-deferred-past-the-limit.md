# N270: a send that has its hash can be deferred past 1 s

**Closed** by [No hash before the commit](../hash-after-commit.md).

**Found by** the model that made `load` send `eth_sendRawTransaction`. With no fault, one outcome took 1,088 ms in five surges, each with about 120 plain sends.

**Cause.** A send gets its hash at once if an earlier nonce of its sender is in flight. If the builder then refuses it at its deadline, the gateway offers it again, and each offer may take another deadline.

**Not fixed.** Ending the send at its first refusal would keep promise 8. But its sender has the hash and sees no error, so a stock wallet would wait for a receipt that never comes. A late receipt is the smaller harm, so the deferrals stay.

**In the tests.** `check` holds every send to 1 s. By default `load` makes a plain send only for a sender with none in flight, and `early_plain_sends = true` makes the others too.
So by default deferrals are judged only near faults, and the 60 s wait hardly at all.

**Test.** `known_n270_a_send_that_has_its_hash_ends_at_its_first_deadline`. **Cost.** None.
