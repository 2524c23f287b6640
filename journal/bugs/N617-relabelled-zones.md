# N617: after zones were relabelled, losing one destroyed final records

**Found by** a model tester of the operator's tools. With no archive, three log nodes were relabelled to the leader's zone. That zone then lost its disks, and 17 of 26 final records with them.

**Cause.** History was audited again only when a node died, returned, filled or gained room, though zones and hosts also decide where copies belong. And a relabelled node was ready as soon as it had its own bodies.

**Fix.** The audit compares all that it is told of the nodes, but for their votes. A starting node also checks the frames that it has, if none of their live holders is in another zone. It does not pass over a late node if that would leave every copy in its own zone. So the last holder to be relabelled is ready only once a copy is outside.

**Test.** `a_node_in_a_new_zone_is_ready_only_once_its_frames_have_a_copy_in_another` looks at the disks at the moment of readiness. In half of its seeds, no outside node can take a copy at first.

**Cost.** Each relabelled or moved node starts one more audit of the unarchived history on every log node. It stays unready while the only nodes with room outside its zone are alive and cannot fetch.

**Rejected by reasoning.** A new audit alone leaves a time in which all are ready and the copies are not made. Making every node unready at such a change leaves the moment before they hear of it.

**Closed** by [the cutover](../cutover.md): no older node takes part, and nothing is built under older rules.
