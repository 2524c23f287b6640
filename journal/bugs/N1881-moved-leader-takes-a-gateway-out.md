# N1881: a move of the log's leader took out the gateway beside the old one

- **Found by:** a model tester of the fixes for stale readers and slow gateways.
- **Showed as:** with three zones 90 ms apart, that gateway failed `/ready` for 40 s, though it was the quickest. No release had this.
- **Cause:** it kept its quickest round trip for 300 s, whoever led.
- **Fix:** it starts afresh with each leader.
- **Test:** `nor_is_one_whose_leader_has_moved_away`.
