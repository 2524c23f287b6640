# Popular contracts were taken for storms (in part)

**Found by** a model's workload that we had not seen, and repeated with `workloads/real/payday.toml`.

**How it showed.** `starved`: while verifiers set the pace, 81% of ordinary payments were served beside two storms.

**Cause.** A contract on many chains gets its own line if it brings a quarter of the arriving gas. Windows refuse most of a storm before it arrives, so two such contracts passed that mark, and then shared equally with the storms. The builder's reports showed four lines, and an idle common one.

**Fix.** Compare with the storm's peak, for as long as it has a line.

**Test.** `a_popular_token_is_not_taken_for_a_storm_beside_one_that_is_mostly_refused`, which was not run without the fix. `starved` still came in one of [three runs](../one-clock.md), at 87%, and `delayed` in all.

**Cost:** a second storm on many chains, with under a quarter of the first one's peak, stays in the common line.
