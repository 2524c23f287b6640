# K20: the archive grew for ever (fixed in part)

- **Found by:** reading the journal.
- **Cause:** records are kept by design. But so were old snapshots, and index runs that had been merged into larger ones.
- **Fix:** `archive prune`, which [Pruning the archive](../pruning.md) explains.
- **Tests:** `pruning_leaves_no_run_that_was_merged`, `pruning_needs_every_nodes_word_and_keeps_what_nodes_and_genesis_need`, `what_a_node_takes_on_while_the_archive_is_pruned_stays_readable`.
- **Left:** nothing runs it by itself, and a network with no archive still keeps everything.
