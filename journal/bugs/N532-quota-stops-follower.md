# N532: under a read quota, one large record stopped a follower

**Found by** a model tester of the system's assumptions.

**How it showed.** At 300 reads a second, a record of 21 MiB failed 26 times in a row.

**Cause.** It was fetched a chain at a time, at 256 reads each. A call was tried three times in a second, and then all the pieces were thrown away.

**Fix.** A call that a quota refuses waits for `retryAfterMs`, for up to two minutes a try. Small blocks are asked for together, up to 16 MiB.

**Test.** "a quota only slows the fetching of a large record" in `large-slots.test.mjs`. **Cost.** None.
