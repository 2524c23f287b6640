# N760: one machine's wrong clock moved time ahead for good

- **Found by:** a model tester of the clocks' panel, before its release.
- **Showed:** one machine of three had a voter, a gateway, a builder, a verifier and a chain node. Its clock was set 30 minutes ahead, and within 10 s timestamps were too. They stayed ahead once it was put right. 0.5.0 outvoted that clock.
- **Cause:** the panel was filled from any machines, and each node counted as a clock. That machine had five votes of nine.
- **Fix:** machines take turns at the seats. The panel is then cut until as many machines as the voters could outvote have under half of the votes.
- **Not chosen:** one seat a machine. On three machines, a dead voter beside a paused machine would then leave the time unsettled.
- **Test:** `machines_that_the_voters_outvote_never_have_half_of_the_seats`. The tester's case, on a cluster, failed without the fix.
- **Limit:** machines are told apart by `host`, so one with several names counts several times.
