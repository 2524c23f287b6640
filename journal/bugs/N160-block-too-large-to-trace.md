# N160: a busy block cannot be traced whole (fixed in part)

**Found by** a model tester of the clients. At about half of Tidewater's load, chain 7's block of 13,100 transactions passed the 64 MiB that a reply may have. Tracing each transaction works.

**Cause.** A block's traces are one reply, and the method has no way to ask for a part.

**Fix.** The limit of 64 MiB is gone. Each trace is counted against the clients' memory as it is made, of which one read may take 512 MiB: about 100,000 swaps, by extrapolation.

**What is left.** A larger one is refused, and a read still has 20 s. A streamed reply could not turn into an error once it had begun, and a reorg or a failed fetch can come at any point.

**Tests.** `traces.test.mjs`: "a block's trace may pass 64 MiB" failed before the fix. "Known issue N160" shows what is left.

**Cost.** None.
