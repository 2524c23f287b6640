# N1402: with no leader, a full disk was never measured again

**Found by** a model tester of the log. A follower got 2 GB, still reported 13 MB, and the log stayed down.

**Cause.** A node measured its disk only after the leader's next answer. A new leader gives none before its first commit, which needed that follower's room.

**Fix.** It measures four times a second, with or without a leader.

**Test.** `a_voter_that_a_new_leader_needs_notices_room_on_its_disk`.

**Cost.** None.
