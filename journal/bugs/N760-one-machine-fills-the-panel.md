# N760: one machine's wrong clock moved time ahead for good

- **Found by:** a model tester of the clocks' panel, before its release.
- **Showed:** one machine of three had a voter, a gateway, a builder, a verifier and a chain node. Its clock was set 30 minutes ahead, and within 10 s timestamps were too. They stayed ahead once it was put right. 0.5.0 outvoted that clock.
- **Cause:** the panel was filled from any machines, and each node counted as a clock. That machine had five votes of nine.
- **Fix:** machines take turns at the seats. The panel is then cut until as many machines as the voters could outvote have under half of the votes.
- **Not chosen:** one seat a machine. On three machines, a dead voter beside a paused machine would then leave the time unsettled.
- **Test:** `machines_that_the_voters_outvote_never_have_half_of_the_seats`. The tester's case, on a cluster, failed without the fix.
- **The rest:** machines were told apart by `host`, so one with a name for each container counted several times. Each node that is asked now names its kernel's boot, and the panel is cut again by those before any answer counts. A node that names none, as on 0.6.0, goes by its host. That costs one more call for each clock, only while the panel is asked. The test is `nor_does_a_machine_on_which_each_node_has_a_host_of_its_own`.
