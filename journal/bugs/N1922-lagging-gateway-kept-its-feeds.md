# N1922: a gateway that was far behind kept its subscribers

- **Found by:** a model tester of the clients.
- **Showed as:** a starved gateway gave live receipts 53 s late, and some that had been revoked.
- **Cause:** any event reset the wait for a closing, however old it was. The probes of its lag give up after a second.
- **Fix:** while the lag is long, one more probe is followed to its end. Past 10 s the sockets close.
- **Cost:** at most one more question to the log each second.
- **Test:** `a_follower_is_far_behind_only_while_its_lag_is_over_ten_seconds`.
