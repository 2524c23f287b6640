# N251: a gateway that fell far behind freed a dropped send's nonce

The mechanism below was deleted by [No hash before the commit](../hash-after-commit.md).

**Found by** a model tester of the fixes. A gateway was paused for 100 s, while a reorg dropped a payment and 17,000 frames passed. Stock ethers then confirmed two equal payments where one was made.

**Cause.** [N237](N237-dropped-send-frees-its-nonce.md)'s guard heard of drops only in frames that the gateway read. A follower that is too far behind starts again at the final slot.

**Fix.** The guard no longer reads drops from frames. The gateway remembers executed sends by nonce. If the `pending` nonce is one of those, and still is at a second read, that send has been dropped.
The second read rules out a send that executed just after the first. This also spares a gateway that only sends its wait for the log.

A model fixer of the gateway found three more gaps of the kind:

| Id | Gap | Fix |
|---|---|---|
| N280 | A send whose execution only the history showed, as after skipped frames, was not remembered, so a later drop freed its nonce. | It is remembered. |
| N281 | Nor was a sync send that executed, but got code 4 because its receipt was revoked or its time ran out while the log confirmed it. | It is remembered. |
| N282 | If finality stood still across a skip, `flotilla_revisions` went on in a ledger that had forgotten what was revoked. It could omit resends, and chains that a transaction no longer reached. | No subscription by frame outlasts a skip. |

These were found by reading, and not shown on a cluster. Subscriptions to reorgs already ended at a skip, cursors by block name their record, and pending sends are looked up in the history.

**Not chosen.** Asking the history about every remembered send after a skip: that is up to 200,000 lookups, and nonces would wait for them.

**Tests.** `an_executed_send_is_remembered_by_its_nonce_…`, `a_receipt_stands_only_if_…` and `no_frame_cursor_outlasts_a_new_start_…`. They fail without the fixes of N280 to N282.
"Nor is the nonce of a send that a reorg dropped…" in `sends.test.mjs` now takes the only path that there is. A real skip takes over 100 s, so no test has one. The finder's script, with longer waits for a development build, now passes: both gateways started again, and guarded the nonce.

**Cost.** The five minutes now start at the first refused read, not at the drop, so a wallet that never asks for a status waits them out whenever it returns.
A second insertion for each executed `eth_sendRawTransaction`, and 19 MiB in place of 10.
