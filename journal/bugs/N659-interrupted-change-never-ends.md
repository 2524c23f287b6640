# N659: an interrupted change of the log's nodes never ended

- **Found by:** a model reviewer of the design.
- **Showed:** after `remove` was killed midway, its log node counted as dead until an operator acted.
- **Cause:** only the command ended a change.
- **Fix:** the leader ends one that has had no step for 20 s, as the command would have. The command repeats its first step every 5 s while it waits for copies.
- **Not chosen:** the leader could finish the change with no word from the command. But a removal is for good, and the operator may have stopped it on purpose.
- **Test:** `a_change_is_called_off_only_once_its_operator_has_gone`. Every seed failed without the fix.
- **Cost:** a timer, though ending a change is safe at any time. 0.4.0's command does not repeat its step, so at a new leader it says that nothing was changed if the copies take over 20 s.
