# N1941: the rules moved while old chain nodes were silent, and those could not return

- **Found by:** a model tester of upgrades.
- **Showed as:** the last chain nodes of 0.6.0 were frozen for 7 s. The network moved to rules 7, they exited at each start, and finality stopped.
- **Cause:** a silent chain node did not count, since it executes nothing. But the handshake dismisses any node that lacks the rules.
- **Fix:** a node that holds shards counts while it is down.
- **A first fix failed (N2080):** it read the log's placement, and there is none until shards first change. Its unit test could not see that.
- **Cost:** a dead holder delays the move until it is drained.
- **Tests:** `a_silent_chain_node_holds_the_rules_back_while_it_holds_shards` and `a_holder_that_is_down_is_missed_though_shards_have_never_changed`.
