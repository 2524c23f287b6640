# N170: `eth_call`s with large outputs took a gateway past 8 GiB, and starved its sends

**Found by** a model tester of the gateway. 200 clients each sent a batch of 20 calls that return 2.8 MB. Sends took 5 to 11 s.

**Cause.** A worker handed back the raw output, and the async threads made its hex. Nothing counted either until the batch took the reply, so the workers ran ahead.
Blocks, block receipts and records were counted while they were made, but no longer while they waited to be taken.

**Fix.** `Connection::hand_over` counts what a worker has made as an unwritten reply, before it leaves the worker, or refuses it with -32005. So the connection's further jobs wait too.
Calls, estimates, access lists, traces of calls, simulated calls, blocks, block receipts, transactions by index, records, proofs and fee histories go through it. A call's list of missing keys is charged as well.
Outputs, reverts, simulated blocks and proofs are now rendered on the workers. A batch no longer yields between taking a reply and counting it.

Left on the async threads, and counted in the same poll: a transaction by hash, code, a slot and a short receipt. Each worker can hold one reply that it has not yet counted.

**Tests.** `a_reply_counts_until_its_request_takes_it`, and "the outputs of calls count from when they are made", in which the gateway grew by 6.8 GiB and now by 1.7.
The tester's case peaks at 1.8 GiB, and its slowest send takes 340 ms.

**Cost.** A few atomic operations for each such reply. A proof waits for a worker.
