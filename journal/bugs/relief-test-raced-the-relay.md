# A test of relief raced the gateway's way round a cut

`a_builder_that_has_lost_a_role_gives_way` failed once in CI, on a loaded machine. Starved of CPU on purpose, it failed in 5 of 12 runs.

The first guesses were that starvation hid the cut from the standby, and that a port had been reused. Printing each comparison showed neither. The builder reported its gateway as unserved for 0.6 s, and then as healthy for good.

The test cut only the direct link from the gateway to the builder. A gateway then has a voter relay its bytes, which works after about a second. Relief needs 0.3 s to see the loss and 0.6 s of patience, so on a quiet machine it won narrowly. When it lost, the builder had its gateway again, and rightly kept its job.

So the test was wrong, and the product right. It now also cuts the gateway's links to the voters, so that the role is really lost. Its limits are unchanged.
