# N137: reads by block and index delayed sends

**Found by** a model tester of the gateway's fixes. Four WebSockets delayed others' sends by up to 8.6 s.

**Cause.** `eth_getTransactionByBlock…AndIndex` decoded a part, and an entry with all its logs, on the threads that serve connections.

**Fix.** It runs on the workers, in its connection's turn, and counts as a block. `flotilla_getJournal` rendered on those threads too, and has moved.

**Test.** `memory.test.mjs`: "reads by block and index…". It compares the threads' CPU time, so it needs no quiet machine.

**Cost.** A hand-over to a worker for each such read.
