# N530: anyone could undo `--excuse`

- **Found by:** a model tester of the bridge.
- **Showed:** a copy of the exit stopped checkpoints again.
- **Cause:** the excuse was for a number.
- **Fix:** it is for that message's transaction. One reorg no longer needs it (U30).
- **Test:** "an exit that failed though it could pay is owed until it is excused".
