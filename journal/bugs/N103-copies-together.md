# N103 and N104: every copy in one zone, or on one machine

**Found by** a model tester of the operator's tools. A pause of 300 ms left three copies in one zone for good, and a machine with three log nodes held all three with no fault.

**Cause.** The builder put health before zones and never looked at hosts. Repair looked at neither.

**Fix.** `Safety::crowding` ranks a node by the copies on its machine and in its zone, for the builder and for repair. [K3](K3-two-copies.md) keeps such a frame from being committed at all.

**Tests.** `copies_that_share_a_machine_or_a_zone_are_spread` and `a_body_goes_to_three_machines_though_one_has_several_nodes`.

**Cost.** A frame whose holders were too close ends with four or five copies. Zones come from each node's own config.
