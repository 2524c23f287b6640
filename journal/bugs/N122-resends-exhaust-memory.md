# N122: resends through a sending gateway took the full one past 3.5 GiB

**Found by** a model tester of the gateway's and the redo's fixes. Four batches each resent, 600 times, a transaction with 1.6 MB of logs.

**Cause.** Every lookup was answered with the whole entry, and up to 2,048 replies waited uncounted to be written. An entry with a few large logs was also decoded anew each time.

**Fix.** A lookup says how much room it has, and is told the size of an entry that does not fit. A plain send asks with none. Entries over 32 KiB are asked for again, 32 MiB at a time for each sending gateway.
An entry with logs and over 2 million gas is decoded once and shared.

**Test.** `tests/clients/memory.test.mjs`: "resends of a transaction with large logs…".

**Cost.** A second round trip for a large entry, which waits behind other clients' large entries. A reply to a lookup that has timed out is no longer in the budget.
