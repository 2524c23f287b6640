# N164: a trial with no time limit could hold up a redo for good

**Found by** a model tester of the builder's fixes. After a reorg and two takeovers, one call with 700 cold reads that follow the block's randomness kept its whole chunk revoked, through further restarts.
600 cheap calls whose keys follow a counter took 44 s to redo, not 6.5 s.

**Cause.** The [fix of K16](K15-crash-passes-on.md) took the only limit off such a trial. Each seal changed the call's keys, and the redo's own remedies see a chunk only after its trial.

**Fix.** A thorough trial gets 3 s more than an ordinary one, in all, however many chunks it has. Then suspects go on untried, as after one takeover.

| Option | Why not |
|---|---|
| Keep one slot's randomness for the whole trial | It ends the halt, but thousands of dependent reads still have no bound. |
| Double the time at each takeover | Restarts would make a slow redo slower without bound. |

**Test.** `a_thorough_trial_ends_though_a_suspect_always_lacks_keys`.

**Cost.** A culprit that the trial does not reach in that time crashes successors again (`known_k16_…`). That needs a transaction that crashes the builder, where this bug needed none.
