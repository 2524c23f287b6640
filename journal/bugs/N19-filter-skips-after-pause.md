# N19: a filter skipped logs through a sending gateway

**Found by.** A model tester of the gateway.

**How it showed.** The full gateway was paused while a poll's reply was on its way. The poll got -32002, "try again", and the next one `[]`.

**Cause.** The link knew that the poll might have moved the filter, and gave a retryable error all the same.

**Fix.** A poll that was written to a link that then breaks gets `filter not found`. The sending gateway remembers that, and uninstalls the filter
upstream if it can. One that was never written is asked again, like any read.

**Test.** `tests/clients/streams.test.mjs`: "a filter whose reply is cut off between the gateways…".

**Cost.** A filter also ends if the full gateway had not yet run the poll, which the sending one cannot tell.

**Later.** Another model tester suspected that unknown ids could push an ended filter out of that memory. One that a full gateway answers does not enter it, but 16,384 polls that were cut off or abandoned did push it out.
It is now a Bloom filter of 8 MiB that keeps each id for at least a filter's idle time. Test: `lost_polls_of_made_up_ids_do_not_revive_a_filter`. Millions of such polls may end other filters too.
