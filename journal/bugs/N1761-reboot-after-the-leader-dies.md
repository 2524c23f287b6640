# N1761: a reboot just after the leader dies can stop receipts for 12 s (open)

- **Found by:** a model tester of the log's recovery.
- **Showed as:** with a slow disk on the voter that rebooted, 4 rounds of about 105 took 10 to 12 s, and the rest 2 s. The voter advised a vouch meanwhile. Nothing was lost.
- **Cause, by reading:** `raft/backoff.rs` keeps the old process's lag for the whole round.
