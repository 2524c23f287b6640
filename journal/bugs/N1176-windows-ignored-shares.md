# N1176: gateways gave cross-chain sends and priority calls a storm's weight (in part)

- **Found by:** `check`, as `cross-chain-shed` at 200,000 tx/s and in `flotilla-sim --overlap`. A model that reviewed the design named the cause.
- **Cause:** the builder gives priority calls half of an overloaded bottleneck, a family such as all cross-chain payments a third, and a storm a sixth. A gateway's window gave every line but the common one a storm's weight. Where the bottleneck is one that no queue measures, the windows decide.
- **Fix:** both take a line's share from `lanes/src/share.rs`.
- **Gain:** less than expected. In a model at three times the capacity, a line with a fifth of the sends got 24% of the service. A family now gets 28%, and priority calls 32%. A window's limit follows each peak of its own rate, which probably keeps shares near what is offered. `--overlap` passed 36 seeds of 36, but 0.6.0 passed 12 of 12 too. An overloaded `pile-up.toml` still showed `cross-chain-shed`.
- **Tests:** `priority_calls_get_more_of_a_bottleneck_than_a_family_and_that_more_than_a_storm`. `known_n1074_…` shows that priority calls still do not get their half.
- **Not shown:** that `cross-chain-shed` is gone at 200,000 tx/s, or what changes in `workloads/makers.toml`. Both need 32 quiet cores.
