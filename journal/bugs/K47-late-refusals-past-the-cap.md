# K47: past a busy contract's cap, calls are refused late (open)

**Found by** runs of `workloads/bots.toml`.

**Cause.** Calls whose cold keys follow from each other's results wait for reads in turn, and the rest are refused only at their deadline.

**A test that was wrong.** A line of `tests/known-sizes` demanded that a load which no core can execute be refused. A model reviewer saw that this is right, so that no fix could change it.

**Test.** `known_k47_…` replaces it, with `check`'s limit for `slow-refusal` on a simulated clock. Of 400 such calls, 218 are refused, and none within 100 ms. It has no gateway, whose windows would refuse later arrivals promptly. The cap itself shows only on a large machine.

Cost: none, as nothing was fixed.
