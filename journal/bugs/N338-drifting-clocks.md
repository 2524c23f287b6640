# N338: a minority of clocks that drifted moved time ahead (fixed in part)

**Closed** by [counting time on the voters](../network-time.md). What follows describes 0.3.0.

**Found by** a model tester of the core, which slewed two of six machines' clocks ahead at 1/12. After 200 s final timestamps were 15 s ahead.

**Cause.** A slew moves the monotonic clock too, so such a clock does not look set and stays sound. Sound clocks on two machines were believed without asking the rest, though another sound one disagreed.

**Fix.** When sound clocks differ, the builder asks every machine.

**Left.** With one of three machines down and the builder's own clock drifting, one clock stands against one, and the builder counts on by its own (`known_n338_…`).
Taking the earlier of the two was not tried. It would let a slow clock hold time back instead.

**Test.** `a_minority_of_clocks_that_drift_is_outvoted`. It failed without the fix. The tester's script now keeps the right time on six machines.

**Cost.** One more round of readings when clocks first differ, and at every reading while the voters' right clocks are on one machine.
