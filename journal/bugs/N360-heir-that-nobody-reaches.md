# N360: a far leader handed over to a voter that its callers did not reach

**Found by** a model tester of [N285's fix](N285-far-leader.md), which caused it. With a leader 190 ms from the other voters and back, and gateways that reached only it, the network halted. Before that fix it had limped.

**Cause.** The leader asked only whether the heir was near a quorum. The office could not come back, because of [N321](N321-distant-heir.md).

**Fix.** A far leader turns each polling caller away once a second. The caller then looks for the leader at every voter, and each voter remembers that for 3 s.
An heir must have heard from every node that the leader has (`raft/distance.rs`). A leader that has served nothing for four checks takes any near heir.

**Not chosen.** Letting the office come back and stay would halt the network for some seconds at each try. The searches that slow answers cause anyway leave out callers that only poll.

**Test.** `a_far_leader_hands_over_only_once_its_callers_reach_the_heir`, in the log's simulation. It failed without the fix. It was not rerun on real processes.
Its first draft also shut builders and verifiers out of all other voters. They then cannot store or read bodies, whoever leads.

**Cost.** While the leader is far, each caller's poll is 10 ms and one search late once a second. One caller that reaches no near voter keeps a far leader in office.
