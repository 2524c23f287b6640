# N1541: every node was ready while a receipt had one copy

- **Found by:** a model tester of the log, on 0.6.0.
- **Showed:** the leader could not fetch a tail. The followers' disks were replaced in turn, each time that every node was ready, and the last copy went.
- **Cause:** the audit behind readiness lists only the ledger's frames.
- **Fix:** a voter is not ready while its answer for the open stream is less than proven. Closing the stream puts the tail in the ledger, where the audit finds it.
- **Cost:** a replaced or rebooted voter is ready only once the leader has replaced the stream, which usually comes sooner than its audit.
- **Tests:** `a_voter_with_a_new_disk_is_not_ready_…`, and the simulator's `Replacements`.
