# N695: after a takeover, a redo of calls that steer each other's keys is three or four times as slow

**Open.** **Found by** a model tester who reran the old cases. It came from [K16's fix](K15-crash-passes-on.md), so 0.4.0 does not have it.

The load is 1,400 tx/s of calls whose hot state picks their cold keys. After a reorg, a takeover and a second reorg in the redo, there was no receipt for 10 to 13 s,
over a quarter of the sends were refused, and refusals took 8 s. [K36's case](K33-late-outcomes.md) failed in 5 of 10 runs, against none on 0.4.0. No loss or wrong answer was seen.

**Cause.** Such a redo stops for a cold key about once in 13 calls. On trial, each stop costs the fetch and at least two round trips to the child:
one that runs ahead before the key has come, and one that has it. The redo also pauses for 1 ms after each attempt that makes no frame.
The next 40,960 transactions are suspects, which here is the whole redo. 0.4.0 gave the trial up after 0.85 s, and that was K16.

These are from the builders' metrics, with one run of each on eight cores that other work kept busy. The second reorg came 2.5 s after the first.

| Run | Frames a second among those calls | From the last reorg to the redo's end | Refused for the redo |
|---|---|---|---|
| Two reorgs | 400 to 650 | 1.2 s | 0 |
| One reorg and a takeover | 120 to 180 | 4.2 s | 1,215 |
| Two reorgs and a takeover | 55 to 210 | 7.0 s | 10,769 |
| The same on 0.4.0 | 270 to 430 | 2.1 s | 1,645 |

In the third, `suspects_total` rose in step with `redone_total` to the end, and the builder's engine worked for under a tenth of the time.

**Wrong guess.** That it needs the second reorg. One takeover slows the redo about as much. The second reorg starts the trial again, so the slow part
is done twice, and sends that the forecast had spared reach their longest wait.

**Only the last option was built,** in 2ba36727, and then removed. This code had already caused [N665](N665-takeover-drops-competitor.md) and [N666](N666-trial-stalls-seals.md), so a change needs a clear gain.

| Option | Why not |
|---|---|
| Give the trial a time limit again | That is K16. |
| After a second reorg, try only what this builder has not yet run | The first pass stays slow. The new competitors would go untried, as would calls that take another path on the new branch. |
| Ask the child nothing until the key that blocks it has come | The test's redo fell from 2.7 s to 1.7 s, where it must take 1.4 s. Each stop still costs a fetch and then a round trip. K36's case failed in 5 of 5 alternating runs with it, and 2 of 5 without. Those were development builds on four cores that other work saturated, so they show no gain and cannot show a loss. |

**Test.** `known_n695_a_takeover_at_most_doubles_a_redo_of_calls_that_steer_each_others_cold_keys`, an expected failure. In the bench's own time the second redo takes 2.7 s, against 0.7 s with no takeover. It does not show the late refusals.

Cost: none, since nothing was changed.
