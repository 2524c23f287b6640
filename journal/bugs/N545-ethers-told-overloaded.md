# N545: ethers reported -32005 for payments that executed

**Found by** a model tester of the clients, for 26 of 30 payments beside an indexer that had used up the quota of reads.

**Cause.** ethers asks `eth_blockNumber` and `eth_chainId` beside each send, and throws the first failure.

**Fix.** Those two need neither quota nor a turn among reads. Another code for refused reads would have broken every client that waits for `retryAfterMs`.

**Test.** "ethers broadcasts though its quota of reads is used up".

**Cost:** the quota of reads no longer limits those two methods. No format changes. Not timed.
