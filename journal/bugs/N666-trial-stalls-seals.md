# N666: after a takeover in a redo, one costly call stopped all seals for 40 s

**Found by** a model tester. It came from [K16's fix](K15-crash-passes-on.md), and was never released.

**Cause.** The trial's child ran a 200 ms call again for each key that it lacked, and the budget paid 10 ms a round.

**Fix.** The child reports the blocked suspect's CPU time, which is charged as the builder's would be. The engine does not time short runs,
so rounds for keys that the builder has cost 6 ms each, once they outnumber the reads that the gas allowance covers.

**Tests.** `a_childs_long_reruns_spend_the_budget` and `a_childs_short_reruns_over_keys_that_the_builder_has_spend_the_budget`. The first makes up the child's times, and was seen to fail without the fix. The second guards a bound that the old code had too.
In the tester's cluster script, seals stopped for 41.7 s before the fix and 3.4 s with it, as they do with no takeover.

Cost: a trial's reruns spend the budget sooner, so a call that exceeds its allowance can fail after a takeover where it would otherwise have run.

## A competitor's trial

**Found by** a model reviewer of [N665's fix](N665-takeover-drops-competitor.md). No budget charges a competitor, so the child ran it again for each dependent key that the builder had.

**Fix.** After four such rounds the child starts one run on the plain machine, on a thread that waits at each key that it lacks. The builder copies that key if it has it.
If not, the engine runs as before, so cold keys are still found together and count as rounds. The engine's run remains the trial.

| Option | Why not |
|---|---|
| Charge the shared budget | Transactions with receipts would fail sooner. |
| Drop the competitor after some CPU time | That is N665 again, for heavier calls. |
| Find its keys by a dry run in the builder | One that crashed the plain machine would stop every successor. |

**Tests.** The two `a_competitor_on_trial_…`. Without the fix the engine ran 1,003 times for 1,000 links, and with it under ten.
On a busy machine, a real cluster had a takeover and a competitor with 15M gas of P-256 and 400 links. A revoked payment was final after 86 s before the fix, and after 6.8 s with it.
The longest walk, 7,600 links, took 19.9 s while the redo paused for 1 ms before each attempt. A walk now skips that pause, and it took 6.4 s.

Cost: one more run of such a competitor, and a round trip to the child for each link.
