# N33: removed logs came oldest first within a block

**Found by.** A model tester of the gateway.

**How it showed.** A block's logs were removed in the order 1, 2, 3.

**Cause.** Pages of logs were read forwards whatever the step.

**Fix.** A removed block is paged from its last part, and each part is reversed.

**Test.** `tests/clients/streams.test.mjs`: "removed logs come newest first…".

**Cost.** None.
