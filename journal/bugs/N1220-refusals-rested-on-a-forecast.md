# N1220, N679: refusals rested on a forecast, and waited for the execution thread

- **Found by:** the simulation, and a model tester of limits.
- **Showed as:** one reorg beside an overloaded contract made 10,000 refusals take up to 8 s. With reorgs in quick succession a send had no outcome at all.
- **Cause:** the builder let sends wait on a forecast that could fail, and released no refusal until the keys of a redo were read.
- **Fix and cost:** [one deadline](../one-deadline.md).
- **Tests:** `lobby::tests` tries every order of eight steps on two copies. `a_redo_that_begins_quickly_and_then_slows_down_delays_no_refusal` and `though_each_reorg_comes_before_the_last_ones_keys` replace tests that demanded the old waits.
