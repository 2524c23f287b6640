# N361: a log node that was cut off was ready without the bodies that it had missed

**Found by** a model developer, as what [N295's fix](N295-ready-while-behind.md) left. Ready must mean that the next machine may go, which could have left those bodies with one copy.

**Cause.** A node made sure of its share only at its start. After a cut it waited for Raft's entries alone.

**Fix.** A node that has had no answer to its reports for 3 s, after which the leader counts it as dead, begins that check again. This covers cuts, pauses and hung disks.

**Shorter cuts.** Those left it ready while its audits fetched what it had missed, however long that took. Now an answer that is a whole interval late makes the node list the frames since its last, and it begins the check again if it lacks any of its share. Beginning it at every late answer was rejected: each election would leave no log node ready. `nor_is_one_that_was_cut_off_too_briefly_to_count_as_dead` failed in all 13 seeds that run it without this. A first fix looked only at unfinal frames, and missed those that had become final during the cut. The test at first also looked 0.5 s after the cut, before a lost report is repeated, which this fix does not meet.

**Left.** A node cannot know what it has missed until it hears from the leader. So it is still ready during a cut of under 3 s, and until its first answers afterwards. The newest frames lack their third copy for about as long with no fault.

**Test.** `a_node_that_was_cut_off_is_not_ready_until_it_has_the_bodies_that_it_missed`, in the log's simulation. Every seed that runs it failed without the fix.

**Cost.** After 3 s without a leader no log node is ready, until about a second after the election.

`known_n361_…` shows what is left.

**Closed in 0.6.0.** `/ready` and `status` make the node call the leader, and wait up to 0.8 s for that and for the check of any silence. So an election delays the answer and does not turn it. Demanding every committed frame was rejected, since third copies lag with no fault. A cut of under half a second still looks like that lag. The test is `a_node_is_not_ready_while_a_short_cut_makes_it_miss_bodies`, of which 7 seeds of 12 failed without this.

**The rest.** A question now makes the node list the leader's unfinal frames, and it is ready only once it has synced those. Third copies do lag with no fault, but by far less than the 0.8 s that an answer may take, and one that is still missing after 125 ms is fetched. Each question costs one listing, which the audit makes every second anyway. The test is `nor_just_after_a_cut_that_is_too_short_for_it_to_notice`.
