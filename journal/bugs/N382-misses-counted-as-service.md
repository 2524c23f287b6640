# N382: a cold builder refused at the deadline, not on arrival

[A builder's first second](../cold-start.md) has since removed two causes of this backlog.

**Found by** CI, on a slow host. In `bots.toml` at a fortieth of its rate, 380 sends were refused in the first two seconds, each after over 600 ms.

**Cause.** Gateways refuse on arrival once the builder reports a wait of 300 ms, and two things hid that wait. A turn that only missed keys counted as service, so with three misses a transaction a line seemed four times as fast as it was.
And a builder's first backlog was reported at half its wait, which dates from before [the deadline](K33-late-outcomes.md). The deadline then kept the line just short enough for no window to close.

**Fix.** A miss is no service, and the halving is gone. The workload and its limits are unchanged.

**Attempts.** These are runs of that workload for 3 s, in turn, with a debug build on eight contended cores.

| Build | Runs that broke `slow-refusal` |
|---|---|
| Before | 2 of 8 |
| No halving | 2 of 4 |
| Nor does a second or later miss count | 4 of 8 |
| Nor does any miss | 0 of 4 |

So few runs decide little, and the model below decided it. On a quiet machine, at 2.4 to 8 times the rate, 4 of 24 runs broke it before and none of 24 after, but three of those four ran first, on untouched memory.

**Test.** `an_excess_of_calls_that_keep_missing_keys_is_refused_on_arrival`. With three misses each, 1,800 were served and 3,000 refused at the deadline before. Now 3,678 are served, and none is refused late.

**Cost.** A cold builder near its capacity refuses sooner. At 2,400 tx/s of `bots.toml`, six cold starts of a debug build refused 0 to 17 sends before, and 4 to 87 after. `tidewater.toml` refused none either way, up to 12,000.

At 40,000 tx/s of `tidewater.toml`, three later runs refused 442, 120 and 0 of 1.2 million. Earlier commits had refused none, so this fix is the likely cause.

**Left.** On a very busy machine a model tester still broke `slow-refusal` in 2 of 5 runs at 3,500 tx/s, against 4 of 5 before. What arrives before the first report can still wait for the deadline (K40).
