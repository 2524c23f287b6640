# N665: a takeover around a reorg dropped a valid competing transaction

**Found by** a model tester. It came from [K16's fix](K15-crash-passes-on.md), and was never released.

**Cause.** No frame lists a competitor's keys, so the trial's child asked for each dependent one in a round of its own. Those counted as waits even if the builder had the key, and the 65th dropped it.

**Fix.** A round is a wait only if the builder has none of its keys.

**Test.** `a_competitor_on_trial_is_neither_charged_nor_run_again_for_keys_that_the_builder_has`, seen to fail without the fix. The tester's cluster script failed before the fix and passes with it.

That left its reruns with no bound but gas: see [N666](N666-trial-stalls-seals.md).

Cost: a look-up in the view for each key that blocks a suspect.
