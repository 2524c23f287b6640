# N175: filters ended at random behind a proxy

**Found by** a model tester of the gateway's fixes. Behind HAProxy with `http-server-close` or `httpclose`, ethers listeners heard 1 to 8 of 50 logs.

**Cause.** [N18](N18-filter-skips-in-batch.md)'s third fix ended a filter unless TCP acknowledged its reply. Such a proxy reads the reply and resets the
connection, so the acknowledgement may never come. A client that lost the reply sends the same reset.

**Fix.** That part is undone, with its `unsafe` call. A reply counts as delivered once it is written to a client that has not left.

**Test.** `streams.test.mjs`: "a filter goes on if its client reads the whole reply and then resets…".

**Cost.** A filter again skips a reply that the network loses after it was written. That client sees its request fail.
