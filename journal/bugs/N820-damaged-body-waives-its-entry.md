# N820: a leader whose disk lost a body lets the entry commit without it (open)

- **Found by:** a model reviewer, by reading. It has not been reproduced.
- **Cause:** a leader that has an entry and lacks its body [lets followers take the entry alone](../shares.md), since it can only have been committed. That is untrue if a synced body was lost while Raft's journal was not: the files of bodies were removed, or their last batch was damaged, which passes for a torn write.
- **It also needs:** that entry to be uncommitted, that voter to be elected, and most voters to have missed the shares. The frame then commits on too few disks. Repair copies it from any log node or builder that has it. If none has, the log stops and names it, and no receipt was lost unless a gateway had rebuilt it.
- **Not chosen:** marking in Raft's journal each entry that was taken without its body. The leader would then know that the body was lost, and could still neither supply it nor drop the entry. It would have to count its disk as old, and not stand.
