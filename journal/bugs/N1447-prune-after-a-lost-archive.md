# N1447: after a lone archive's loss, `prune` deleted no snapshot

- **Found by:** a model tester of the operator's tools.
- **Showed as:** snapshots piled up for good.
- **Cause:** each named a lost chunk of the index, and only whole ones counted towards the two that are kept.
- **Fix:** one counts if every older one names each chunk that it lacks. Only a whole one still lets records go.
- **Test:** the end of `snapshots_and_lookups_of_new_transactions_go_on_though_the_old_index_is_lost_for_good`.
