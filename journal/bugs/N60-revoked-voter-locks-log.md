# N60: a revoked voter's new key needed the log, which waited for that voter

**Found by** a model tester of keys. One voter of three was revoked, and another restarted.

**Cause.** `revoke --reissue` always revoked again before it made a key, and that is an entry in the log.

**Fix.** If the log does not answer, and `revoked.json` already shuts out the directory's key for that name, it makes a key of the generation that now counts. It says that nothing more was revoked.
The next revocation still reaches that key. The log stays stopped until the voter is back, which is K22.

**Test.** `a_revoked_voter_gets_a_new_key_while_the_log_waits_for_it`, which began as an expected failure. **Cost.** None.
