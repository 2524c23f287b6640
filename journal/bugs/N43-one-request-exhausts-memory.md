# N43: one request took a gateway past 4 GiB

**Found by.** A model tester of the gateway.

**How it showed.** A batch resent one transaction with a 14 MB receipt 400 times. So did 400 reads of that receipt on one WebSocket.

**Cause.** Receipts were made and only then counted. Sends were exempt from a batch's limit, and neither a batch nor a socket's round stopped for the
eviction that the count had ordered.

**Fix.** A receipt over 64 KiB is counted first, and made by the workers once its connection has room. Its decoded entry is shared. A batch has 64 MiB
for receipts, and past that its sends get code 4. It yields every 2 ms, and a socket's round stops at an eviction. Journals and block receipts are
counted first too, and a cached part counts as its decompressed size.

**Test.** `tests/clients/memory.test.mjs`: "a large receipt that is asked for hundreds of times…".

**Cost.** One more allocation for each receipt. Other replies are still counted just after they are made, one at a time. Replies to a sending
gateway's lookups are counted once decoded, with up to 512 under way for a connection.
