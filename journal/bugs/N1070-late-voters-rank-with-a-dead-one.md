# N1070: after a reorg, one sending gateway gave receipts 4 s late

- **Seen:** once, [at the full size](../full-size-with-shares.md#not-explained), while one voter of five had no power. The cause below was found by reading, without that run's logs. It fits, and is not proved to be that run's.
- **Cause:** a gateway that is 250 ms behind drops its pushes, and asks for up to 256 extracts at once. A voter cuts four at a time, so all are late, and the gateway shuns every voter. A shunned voter had the same rank as one that is down, so a fifth of the reads then went to the dead one first. Asking again has a budget, which the late reads had spent. So those waited for seconds, frames are handed over in order, and the gateway stayed behind. Only one that had stalled would get there, and two gateways' hosts stalled often in that run. Full gateways and standbys read bodies the same way.
- **Fix:** a voter that the leader reports down is asked after all others.
- **Test:** `a_reader_with_a_backlog_does_not_wait_for_a_voter_that_is_down`, on a paused clock. Without the fix, 0.8 s of reads took 6.6.
- **On one machine:** pausing a sending gateway did not show it, because its pushes wait in the sockets. Cutting it off for 4 s, with a voter paused, made extracts wait up to 1.6 s before the fix and 1.2 s after. The machine was too crowded for that to mean anything.
- **What is left (N1100):** a voter that only this reader cannot reach. The same test then takes 6.5 s. Ranking voters by their last answers did not help, since the first reads go before any is known to be silent. Exempting those from the budget would give a slow link more work.
