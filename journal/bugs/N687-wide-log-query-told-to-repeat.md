# N687: a log query of many large old blocks was told to try again

- **Found by:** a model tester of the clients.
- **Showed:** a query of 26 blocks of 29 MB, which had left the chain nodes, got -32002 in 14 of 14 tries. Ranges of two blocks worked.
- **Cause:** a gateway asks for 32 blocks at once. A chain node fetches two large ones at a time, and refuses the rest after 2 s.
- **Fix:** a range that meets that refusal gets -32005, on which clients narrow it, as after its 8 s. Bounding the fetches by their bytes would let more ranges finish, but needs each block's header first, which [N174](N174-logs-from-a-slow-archive.md) dropped. So such a query can still make others' lookups of large old blocks fail for a few seconds.
- **Test:** `a_range_that_finds_a_chain_node_busy_is_told_to_narrow_and_a_failure_is_not`. It covers only the choice of error, and failed with that undone. The tester's case now gets -32005 in 8 of 8 tries. `known("N687")` shows the lookup that still fails.
- **Cost:** a range is told to narrow even if other clients made the node busy.
