# N18: a filter skipped logs when its poll was in a large batch

**Found by.** A model tester of the gateway.

**How it showed.** Two filters were polled in one batch, as ethers does. One got `response too large`, and never gave those 84,000 logs.

**Cause.** The poll saved its cursor, and the batch then threw its reply away. A connection that closed before the reply was written, and a poll sent
as a notification, did the same.

**Fix.** A batch runs its polls one at a time, gives one up only before it begins, and keeps the reply of every one that has. For every other loss, a
reply with changes carries a `Delivery`, which is confirmed when its last piece goes to the transport. Dropping it ended the filter, and now [takes the poll back](U9-filters-end.md). Until then other
polls of that filter get `[]`, so none passes the lost changes.

The first version missed a client that times out, closes its connection and retries: the write succeeds all the same. The second waited 1 s for a reset if
the client had closed its side. That missed WebSockets, a connection that is lost without a word, and a sending gateway that dies with the reply.

The third waited for TCP to acknowledge the reply's last byte. That ended filters behind proxies, and was undone ([N175](N175-filters-end-behind-a-proxy.md)).

Now the second applies to WebSockets too (`clients/tcp.rs`). A sending gateway passes the result on to the full one, which ends the filter if the tunnel closes
first. The next poll can overtake that word, so it waits up to 1 s for it.

**Rejected.** Moving the cursor back: a later poll may have moved it again. Sharing out the batch's room among polls: a sending gateway passes them on
singly.

**Test.** `tests/clients/streams.test.mjs`: "polls that overfill a batch…" and "a filter ends if…" and "a full gateway lets no poll
pass…".

**Cost.** A batch's polls each wait for the log in turn, and its reply can pass 64 MiB by one poll. A poll with changes takes one more call between gateways.

**What no server can fix.** A reply may be lost after it was written, in a proxy or in the client's own buffers. Take two clients, of which one reads the
reply and the other drops it. Both send the gateway the same packets, and then the same poll, since a poll names only its filter. One needs the changes
again and the other must not have them, so any answer is wrong for one. That client has seen its request fail, and the manual tells it to make a new filter.

**A batch's polls share one reply's 10 MB,** since viem discards a larger batch whole. Each is told what the earlier ones took. Ending the filter that does not fit was rejected, because ethers batches and never makes a new one.
"polls that overfill a batch…" checks the size.
