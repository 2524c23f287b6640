# N547: `UnknownOutcomeError` could lack `raw`

**Found by** a model tester of the clients. A call reverted, and its signal ended before finality. The manual's `resend` then threw a `TypeError`, which reads as "no effect", and a reorg made the call succeed.

**Cause.** The wait for a revert's finality knew only the hash.

**Fix.** `settle` takes the bytes with the receipt. A wallet never gives bytes, so `resend` without them throws `UnknownOutcomeError` and names `waitForFinality`.

**Test.** "a revert that is not yet final is unknown, with its bytes".

**Cost.** None.
