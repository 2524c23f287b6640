# N157: with one slow disk, the log never elected a leader

**Still open** for syncs of 2 s: see [health](../health.md).

**Found by** a model tester of the core. One follower's syncs took 300 ms. When the leader died, the two others elected nobody.

**Cause.** A round takes several syncs, and the timeout was fixed at about 225 ms. So each round was cut off by the next.

**Fix.** The second term in a row with no applied entry gets 600 ms, and each later one twice as much, up to 4.8 s. The tester's scripts then had gaps of 2.0 s, and 2.9 s with five slow voters.

**Not chosen.** A longer timeout slows every failover.

**Left.** A vote's call still times out after 1 s, so disks whose syncs always take longer elect nobody.

**Test.** `slow_disks_still_elect_a_leader`. **Cost.** A third round begins about 0.4 s later than it did.
