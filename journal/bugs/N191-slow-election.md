# N191: with syncs of 800 ms or more an election takes over 10 s (open)

**Found by** a model tester of the log's fixes. It is what is left of N157.

**Cause,** by reading. The short early rounds must fail first, and each queues more syncs.

No fix has been tried, and it has no test yet.
