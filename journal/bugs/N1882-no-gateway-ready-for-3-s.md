# N1882: if the other gateways die while one stands aside, none is ready for 3 s

- **Found by:** a model tester of the fixes for stale readers and slow gateways.
- **Cause:** it keeps the others' answers for 3 s, since its own link may be what fails. It serves whoever comes meanwhile.
- **Fix:** a gateway that takes no connection counts as unready at once.
- **Limit:** a machine that falls silent cannot be told from the asker's own lost packets, and still counts for 3 s.
- **Test:** `a_gateway_that_takes_no_connection_counts_as_unready_at_once`.
