# N1470 and N1471: a stale follower began feeds in the past, and kept silent sockets open

- **Found by:** a model tester of payments and history.
- **Showed as:** a watcher that began at `latest` on a follower that was catching up got old deposits as new. A follower or history server that was cut off left its subscribers in silence for ever.
- **Cause:** the start of a feed or of a payments cursor did not ask whether the node was current. Sockets were closed only by a gateway's sender, which these nodes lack.
- **Fix:** by [one rule of freshness](../one-rule-of-freshness.md), such starts and empty polls get -32002, and a subscription ends with 1013 once its node is behind.
- **Cost:** no subscription can be made on a node that is catching up. Cursors still work there.
- **Test:** "a stale follower answers nothing about the present…" in `tests/clients/stale-readers.test.mjs`.
