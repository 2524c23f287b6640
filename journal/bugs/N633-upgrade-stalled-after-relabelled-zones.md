# N633: N617's fix stalled the upgrade of a network with relabelled zones

**Found by** a model tester of the fix. Zones had been relabelled on 0.4.0, so some final frames were in one zone. The first log node of that zone to be upgraded never became ready.

**Cause.** It waited for another zone to take a copy, however late. Copies are only pulled, and 0.4.0 does not audit again when a zone changes.

**Fix.** A starting node waits for a late one only from rules 5, which show that no node runs 0.4.0. It asks the leader for the rules, since a node that does not vote has no ledger, and a new process has yet to hear of them. With no answer, it waits.

**Test.** `under_rules_4_a_node_does_not_wait_for_another_zone_that_never_takes_a_copy`.

**Cost.** Under rules 4, a relabelled node can be ready with every copy in its zone, if all nodes outside it are late. Upgraded nodes still make those copies as soon as they can.
