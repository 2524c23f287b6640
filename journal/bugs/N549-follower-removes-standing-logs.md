# N549: a follower removed logs with no reorg

**Found by** model testers of history and of clients.

**How it showed.** Given a gateway's cursor, a healthy follower marked standing logs `removed`, or blamed a restore.

**Cause.** A gateway that has caught up and lacks a cursor's block knows that it was abandoned. A follower used the same code, though it has only final blocks, and those late.

**Fix.** A follower answers -32002 for a cursor that has read past its newest block. An empty page lost, since `hasMore: false` would call a range complete.

**Test.** "a follower says that a cursor is ahead of it" in `large-slots.test.mjs`. **Cost.** Such a client asks again until its block is final.
