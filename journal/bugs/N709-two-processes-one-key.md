# N709: two processes with one key deposed each other without end

- **Found by:** a model tester of faults under load.
- **Showed:** a moved builder's old machine came back. There were 3 to 17 takeovers a second, and the roster kept changing.
- **Cause:** the roster took the last word, and a builder took its own name in the lease for a restart.
- **Fix:** each process draws an id. When one enrols with a new id or address, the leader asks the recorded address for its id, and dismisses the caller if another answers. A builder also waits for three missed heartbeats before it succeeds its own name. The case had no takeover and no change of the roster.
- **Failed attempt:** the newcomer's hints could redirect the leader's call to the newcomer itself, which then stayed. The leader now goes back to its ledger's roster first.
- **Not chosen:** the later start wins, as for voters. A service manager restarts the loser, which would then win.
- **Tests:** `a_process_on_the_machine_that_a_node_has_left_…` in four roles, and `a_process_that_was_only_paused_…`.
- **Cost:** a move away from a silent machine is ready 1.5 s later. A builder that gives its epoch up takes the next after 180 ms.
- **The rest:** if the leader could call neither process, both went on. Both keep enrolling, so one that does so after it was displaced shows that there are two, and the newcomer is dismissed at its next call. The roster names the newcomer for up to 2 s. The test is `so_is_one_when_the_leader_can_call_neither`.
- **Limit:** if the first is silent for 1.5 s and the newcomer answers, the first stops. That is what a move from a dead machine looks like.
