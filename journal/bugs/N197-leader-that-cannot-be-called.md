# N197 and N198: a leader that could call out but not be called stopped the network

**Found by** a model tester of the core. A voter that had moved to a new address won an election before the other nodes knew the address, and nothing was served (N197). A firewall rule did the same.
If only the other log nodes could not call it, it counted them dead, and every send was refused as `halted` (N198).

**Cause.** Raft needs only the connections that a leader opens. [N87](N87-leader-cut-from-a-role.md)'s handover began with a follower calling the leader, and left out the log's own nodes.

**Fix.** The leader asks each follower, four times a second, who has been looking for it there. It hands over to one that hears a node that it misses, and tries them in turn. A log node is missed if those that
do report are too few for a body's copies, by the rule that the builder uses. This replaces the follower's offer.

**Failed attempt.** The heir was the one that heard most, and ties went to the highest id. A model tester of the fixes made that voter unable to win, and the leader chose it for ever. The same tie kept the lead
between two bad voters. That tester also showed that a moved voter's vote never counted, since votes went to the config's address. All of Raft's calls now share one choice of address for each voter.

**Not changed.** If every voter lacks some role, the lead moves every 2 s. Each role then gets a turn, where a leader that stayed would stop one for good.

**Tests.** In `crates/log/tests/simulation/handover.rs`. The three that expect a handover failed without their fixes. `a_voter_with_a_new_address_is_ready_and_votes_…` fails if votes go to the config's address. The finder's three scripts now pass.

**Cost.** Four small calls a second to each follower. Up to 2.5 s of the stall remain.
