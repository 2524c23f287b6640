# N156: a call on one chain made another's block untraceable

**Found by** a model tester of the clients. A `run` of 130,000 gas passed 33 MiB to calls on chain 1, and paid 1 wei on chain 2. Chain 2's block trace was
then refused for good, though it has 1 KB.

**Cause.** The tracer spent one budget on all chains' calls, and only then was the tree cut down to the block's chain.

**Fix.** For a block, it neither copies nor counts other chains' input and output.

**Rejected.** An `error` item in place of one transaction's oversized trace. An indexer that reads only `result` would miss calls without a word. So a block whose own
calls pass the documented limits is still refused whole.

**Test.** `traces.test.mjs`: "what a transaction passes on one chain…".

**Cost.** None.
