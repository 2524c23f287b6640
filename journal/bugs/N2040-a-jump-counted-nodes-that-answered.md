# N2040 and N2041: a jump in time went by the nodes that happened to answer

- **Found by:** a model tester of the log, in N677's fix.
- **Showed:** after a full stop, one wrong machine with four nodes outvoted three voters while a fifth machine was down, and no transaction ran (N2040). Three wrong voters among twelve machines moved time 30 minutes ahead for good if they started first (N2041).
- **Cause:** the panel was balanced over all its seats, but only those that answered were counted.
- **Fix:** one rule, in `time/census.rs`. Every machine is asked and has one vote, and a silent one counts against the jump.
- **Not chosen:** a bounded wait for the panel, after which a slow start would have moved time all the same. `status` can still cause a jump, but only one that half of the machines bear out.
- **Cost:** a network that starts with under half of its machines needs `vouch --time`.
- **Left:** a silent machine is known only by its hosts, so half of the hosts are enough too. Wrong machines that have most of the hosts can therefore move time while the others are down. So can one machine that has every running voter, before a second answers. Nodes of 0.6.0 name no machine, so beside them silent ones may not count.
- **Tests:** `one_wrong_machine_and_a_dead_one_stop_nothing` and `a_minority_of_machines_confirms_nothing_in_any_order_of_starts`. The finder's case for N2041 needs a boot id for each host, or the cluster is one machine.
