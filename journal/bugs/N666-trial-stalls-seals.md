# N666: after a takeover in a redo, one costly call stopped all seals for 40 s

**Found by** a model tester. It came from [K16's fix](K15-crash-passes-on.md), and was never released.

**Cause.** The trial's child ran a 200 ms call again for each key that it lacked, and the budget paid 10 ms a round.

**Fix.** The child reports the blocked suspect's CPU time, which is charged as the builder's would be. The engine does not time short runs,
so rounds for keys that the builder has cost 6 ms each, once they outnumber the reads that the gas allowance covers.

**Tests.** `a_childs_long_reruns_spend_the_budget` and `a_childs_short_reruns_over_keys_that_the_builder_has_spend_the_budget`. The first makes up the child's times, and was seen to fail without the fix. The second guards a bound that the old code had too.
In the tester's cluster script, seals stopped for 41.7 s before the fix and 3.4 s with it, as they do with no takeover.

Cost: a trial's reruns spend the budget sooner, so a call that exceeds its allowance can fail after a takeover where it would otherwise have run.
