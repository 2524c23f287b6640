# N1760: the newest disk came back, lost the election, and was overwritten

- **Found by:** a model tester of [the rule for recovery](../one-rule-for-recovery.md). 0.6.0 has it too.
- **Showed as:** of three voters one lagged, one was empty, and the third started without its volume. Its disk was put back, and the check said *serve*. The other two elected the one that lagged, and the open slot's receipts were lost.
- **Cause:** a voter's floor for votes was set once, from the disks that answered its start. A later doubt was judged by the newest log, but nothing made the election honour that.
- **Fix:** clearing a doubt raises the floor to the log that it was judged by, or to that of the peer whose clearing is taken over. The voter then catches up again, which also lowers a floor that nobody has any more.
- **Left:** voters that still run 0.6.0 raise no floor.
- **Cost:** none on the path of a frame.
- **Test:** `one_disk_that_is_put_back_is_not_outvoted_by_those_that_kept_waiting`. The older test put every disk back at once.
