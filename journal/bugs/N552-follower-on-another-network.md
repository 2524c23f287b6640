# N552: a follower kept a garbled record, and stayed up on another network

**Found by** a model tester of followers.

**Cause.** It did not compare a record with the hash that it had been given. And it compared histories only after a fetch, which another network's gateway refuses for its chain ids.

**Fix.** A record that differs from its hash is fetched again. After any failed fetch, the follower compares the gateway's hash of the last slot that it has.

**Test.** "stops at a changed record or root", in `follow.test.mjs`, has the other network. The garbled record has only the finder's case.

**Cost:** one hash of a header for each record, and one more request after a failed fetch. Not timed.
