# N551: a follower ran `latest` calls in a block that it lacked

**Found by** a model tester of followers. Multicall3 reported block N + 1 with the state of N.

**Cause.** On a gateway `latest` state is the open slot's. A follower made up an empty one.

**Fix.** `Source::meant_by` turns each tag of the head into `finalized` there.

**Test.** "its tags name a block that it has", in `follow.test.mjs`.

**Cost:** on a follower `latest` and `pending` calls run in its newest final block. One that has not caught up within 10 s refuses those tags. Not timed.
