# N820: a leader whose disk lost a body let the entry commit without it

- **Found by:** a model reviewer, by reading. It was never released.
- **Cause:** a leader that had an entry and lacked its body let followers take the entry alone, since it could only have been committed. That is untrue if a synced body was lost while Raft's journal was not: the files of bodies were removed, or their last batch was damaged, which passes for a torn write.
- **Fix:** each append to Raft's journal carries how far the log is known to be committed, at no further sync. Followers take an entry alone only up to there. A leader that is asked for a later body which it has lost stops after 5 s, so that another can lead.
- **Not chosen:** dropping such entries at the start and counting the disk as old. If every voter had lost its bodies, that would undo commits which a builder's memory can mend.
- **Test:** `a_leader_whose_disk_has_lost_the_only_body_of_an_entry_stops_and_does_not_commit_it`.
