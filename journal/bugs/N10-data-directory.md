# N10: the manual's data directory was not the unit's

**Found by** a model tester of the manual. Going from the printed command to the service unit started the network again at genesis.

**Cause.** The manual passed `--data-dir /var/lib/flotilla/NAME`, and the unit took the default, `/var/lib/flotilla/data/NAME`.

**Fix.** The manual prints the unit's command. `the_manual_and_the_service_unit_start_a_node_alike` compares the two.

**A second genesis is refused too.** A voter writes `run/NAME.started` in the cluster's directory once a builder has held an epoch, and then stops if the log is back at genesis.
Machines whose cluster directories are new as well cannot know. The test is `a_network_that_has_run_does_not_start_again_from_genesis`.
