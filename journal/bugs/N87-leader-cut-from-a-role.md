# N87 and N100: a leader that one role could not reach

**Found by** model testers of recovery and of the core. Cut off from only the builders, the leader stopped all sends. Cut off from the verifiers or the chain nodes, it stopped finality.

**Cause.** Clients call only the leader, and Raft saw nothing wrong.

**Fix.** A voter at which a node has looked for the leader for 250 ms tells the leader its role. A leader that has heard no node of that role for 2 s hands over, by openraft's transfer.
Passing calls on would avoid the change of leader, but the leader would have to take another voter's word for who is calling.

**Test.** `a_leader_that_a_whole_role_cannot_reach_hands_over_once`.

**Cost.** Up to 2.5 s of the stall remain. If every voter lacks some role, the lead moves every 2 s. A leader that only some nodes of a role cannot reach stays.
