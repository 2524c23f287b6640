# K22: with three voters, a restart while another is down stops the log (fixed unless the machine reboots)

**Found by** reading.

**Cause.** The starting voter must hear from both peers. An entry may have been committed by it and the dead one alone, and its own disk may be an old copy that lacks the entry.

**Why it stays.** The two voters that run see the same in that case as after a plain restart: an old disk is a state that the right disk once had. Going on would lose the entry.
It needs something that a backup cannot take back, which is the third voter or the operator's `vouch`. Even a leader that has kept running cannot know that the other two elected nobody meanwhile.

**Test.** `known_k22_two_voters_of_three_serve_after_one_of_them_crashes`. A voter that was stopped by SIGTERM now rejoins.

**Fix in 0.6.0.** A backup cannot take back the machine's memory either. The voter [keeps its last synced place there](../witnesses.md), so it rejoins after a crash of its process. The test is now `two_voters_of_three_serve_after_one_of_them_crashes`. After a crash of the machine the argument above stands, and `a_bare_quorum_waits_if_a_disk_may_be_old` guards it.
