# N18: a filter skipped logs when its poll was in a large batch

**Found by.** A model tester of the gateway.

**How it showed.** Two filters were polled in one batch, as ethers does. One got `response too large`, and never gave those 84,000 logs.

**Cause.** The poll saved its cursor, and the batch then threw its reply away. A connection that closed before the reply was written, and a poll sent
as a notification, did the same.

**Fix.** A batch runs its polls one at a time, gives one up only before it begins, and keeps the reply of every one that has. For every other loss, a
reply with changes carries a `Delivery`, which is confirmed when its last piece goes to the transport. Dropping it ends the filter. Until then other
polls of that filter get `[]`, so none passes the lost changes.

The first version missed a client that times out, closes its connection and retries: the write succeeds all the same. Now, if the client has closed
its side, the gateway waits 1 s for the reset that tells it from one that has only half closed (`rpc/tcp.rs`, and the test "a filter ends if its
client gave up…"). That puts an uncontended lock around each read and write of a client's connection.

**Rejected.** Moving the cursor back: a later poll may have moved it again. Sharing out the batch's room among polls: a sending gateway passes them on
singly.

**Test.** `tests/clients/streams.test.mjs`: "polls that overfill a batch…" and "a filter ends if its connection closes…".

**Cost.** A batch's polls each wait for the log in turn, and its reply can pass 64 MiB by one poll. A reply that is lost after the gateway has written
it is still lost: JSON-RPC has no acknowledgement, so the next poll looks the same either way. That client has seen its request fail, and the manual
tells it to make a new filter.
