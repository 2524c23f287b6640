# N1761: a reboot just after the leader dies can stop receipts for 12 s

- **Found by:** a model tester of the log's recovery.
- **Showed as:** with a slow disk on the voter that rebooted, 4 rounds of about 105 took 10 to 12 s, and the rest 2 s. The voter advised a vouch meanwhile. Nothing was lost.
- **Cause:** an election's round is given five times the slowest voter's sync, and kept that of a process which had gone.
- **Fix:** a voter's lag stops counting once its next start is heard of.
- **Cost:** none.
- **Test:** `an_election_does_not_wait_for_the_slow_disk_of_a_process_that_has_gone`.
