# N530: anyone could undo `--excuse`

- **Found by:** a model tester of the bridge.
- **Showed:** a copy of the exit stopped checkpoints again.
- **Cause:** the excuse was for a number.
- **Fix:** it is for that message's transaction. One reorg no longer needs it (U30).
- **Test:** "an exit that failed though it could pay is owed until it is excused".
- **Cost:** for an exit that could run, the attester reads each excused message and recovers its signer. No format changes. Not timed.
