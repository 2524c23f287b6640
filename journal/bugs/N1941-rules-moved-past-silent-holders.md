# N1941: the rules moved while old chain nodes were silent, and those could not return

- **Found by:** a model tester of upgrades.
- **Showed as:** the last chain nodes of 0.6.0 were frozen for 7 s. The network moved to rules 7, they exited at each start, and finality stopped.
- **Cause:** a silent chain node did not count, since it executes nothing. But the handshake dismisses any node that lacks the rules.
- **Fix:** a node that holds shards counts while it is down.
- **Cost:** a dead holder delays the move until it is drained.
- **Test:** `a_silent_chain_node_holds_the_rules_back_while_it_holds_shards`.
