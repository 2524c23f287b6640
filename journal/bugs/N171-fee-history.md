# N171: batches of `eth_feeHistory` took 3.3 GiB, and made sends late

**Found by** a model tester of the gateway.

**Cause.** A call counted as one read, but fetched 32 headers at once, uncounted, and built a JSON tree of up to 100,000 rewards on the async threads. The header cache was smaller than the longest range.

**Fix.** It fetches one header at a time for every 16 blocks, counts as that many reads, and holds their memory. A worker writes the reply with no tree, and counts it as in [N170](N170-uncounted-call-outputs.md). The cache has 2,048 headers, not 512.

**Rejected.** A fixed high weight: wallets ask for a few blocks before every send.

**Test.** "a fee history counts as the headers that it fetches at once", in which the gateway grew by 1.3 GiB and now by 0.1. The tester's case peaks at 1.7 GiB, and its slowest send takes 310 ms.

**Cost.** Up to 30 MB for the cache. Uncached headers take 16 round trips to the log, where a short history took one.
