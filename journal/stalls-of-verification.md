# A stall of verification is not overload

## The problem
Some 5 to 10 s after [a zone was lost](losing-a-zone.md), 3 to 4% of a run's sends were refused for `verification`, though the verifiers that were left had time to spare.

## The causes
A lost node costs each step one timeout, and the steps are in series. These come from reading the code.

| Wait | Before | Now |
|---|---|---|
| A lost verifier's leases | An election, 1.2 s, and each block's turn again (up to 1 s) | Turns count from when the record was first seen |
| A lost helper's segment | Two slots | 0.5 s plus the owner's slowest segment, once the owner is idle |
| A block from a silent log node | 1 s in every slot, as it was shunned for only 0.5 s | Shunned for 8 s |
| A witness from a silent or replaying chain node | 1.5 s in every slot, as it was shunned for only 2 s | Shunned for 12 s |

Once the sum passed 2.3 slots, the builder's pace divided the last verdicts' gas by their time, stall included. It then took up to 30% off that.

## The pace

| Option | Outcome |
|---|---|
| A higher target delay | Not built. Verifiers would be further behind in every real overload. |
| Keep the best rate that timely verdicts showed in the last ten slots, as BBR keeps its best delivery rate | A threefold surge put verifiers nine slots behind, and not eight. |
| The same, unless the waiting slots are over 1.25 times that large, or three late verdicts each took longer | The pace was still on, so a builder could not work off a backlog. One run refused 693 sends. |
| Leave the pace off under those same conditions | **Kept.** It gives the same figures in the model. |

In the model of `lanes/tests/pace.rs`, with only the pace changed:

| | Before | After |
|---|---|---|
| Seconds of load refused for stalls of 1, 2, 3 and 4 slots, at 60% of capacity: one stage | 0, 0.1, 2.1, 3.3 | 0 |
| The same, with three stages | 1.3, 3.7, 5.1, 6.3 | 0 |
| Most slots behind, in surges to 1.2, 1.5 and 3 times capacity | 3, 4, 8 | 4, 4, 8 |
| Most slots behind, when capacity halves for good | 5 | 7 |

The last two rows are the price: a real loss of capacity is acted on later.

## In a cluster
`bench --zones 3`, with the mix of `rolling-upgrade.toml` and a `lose_zone` fault. The changes were not timed apart. These runs had the second and third options for the pace.

| Run | Before: refused for `verification`; most slots behind | After |
|---|---|---|
| 10,000 tx/s, lost for 8 s, 16 cores of a busy machine | 5,846; 6 | 0; 2 |
| The same with another seed | 0; 2 | 693; 3 |
| 40,000 tx/s, lost for 4 s, 32 quiet cores, three runs each | 0; 3 | 0; 3 |

So the timeouts alone stay under the limit. They pass it when cores are short as well, and these runs are too few and too noisy to measure the gain. One more run of the new code was overloaded from its first second by other work on the machine. It broke time limits, and refused nothing for `verification`.

At first every read from log nodes shunned for longer. A follower fetches what a shunned node pushes as well, so only bulk reads now do.

## Flat out
Offered 150,000 tx/s on one 32-core machine, the served rate fell from 107,000 to 120,000 in the first 10 s to 60,000 to 93,000 in the next five. All roles and the generator took 266 to 295 µs a transaction, which fills 32 cores at 108,000 to 120,000. Verifiers have the lowest priority, so they are what falls behind, and the pace acts only 2.3 slots after the first seal. So the first 10 s seem to borrow the verifiers' cores, and the next repay them. **This is not changed.** A verifier's profile is flat: no function has 6%.
