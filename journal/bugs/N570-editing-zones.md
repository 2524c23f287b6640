# N570: adding or dropping zones refused every send

**Found by** a model reviewer of the design, and shown by model testers of the log and of a launch. Every node was ready.

**Cause.** A voter with no zone counted as outside every zone when deciding which zones may be lost, but its copy did not count as outside any. With one zone known, no set of copies was safe. A retired node's zone counted too, so the halt after dropping zones never ended.

**Fix.** A zone may be lost only if a quorum of voters are known to be in others. Any two quorums meet, so copies on any quorum satisfy the rule. Retired nodes have no zone.

**Test.** `copies_on_any_quorum_are_enough_whichever_nodes_have_zones` tries every mix of three zones and none, for three to five voters.

**Cost.** None. Builders apply the rule, so they must be upgraded before zones are edited.

**Rejected by reasoning.** The review proposed to apply zones only once every node has one. Then one added node with no zone would silently switch the rule off for all.
