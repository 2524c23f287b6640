# N650: one bad byte in an old witness stopped the last holder again and again

- **Found by:** a model tester of the operator's tools.
- **Showed:** each copy or `verify` that read the file stopped the node, 22 times in four minutes. The copy gave up and replayed from genesis.
- **Cause:** every failed read was fatal, and one missing witness failed a whole copy.
- **Fix:** a final slot's damaged witness counts as pruned, and an unreadable one is refused. A copy goes on without either. The same mistake was in three more places: damaged blocks now come from the log, a move replaces a damaged witness file, and missing folders of witnesses, blocks or index chunks are made again. A damaged witness of a slot that is not final still stops the node, since finality may need it and the restart makes it again.
- **Test:** `a_last_holder_with_damaged_files_of_old_slots_goes_on_and_is_copied` and `a_node_starts_without_the_folders_that_it_can_do_without`. Both failed without it.
- **Alert:** `FlotillaChainFileUnreadable`. With it removed, `tests/alerts.yml` failed.
- **Cost:** a failing disk shows later, unless `flotilla_chain_file_read_failures_total` is watched. The file is not repaired.
