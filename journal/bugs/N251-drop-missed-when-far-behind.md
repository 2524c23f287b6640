# N251: a gateway that falls far behind frees a dropped send's nonce (open)

**Found by** a model tester of the fixes. A gateway was paused for 100 s, while a reorg dropped a payment and 17,000 frames passed. Stock ethers then confirmed two equal payments where one was made.

**Cause.** N237's guard hears of drops only in frames that the gateway reads. After `TooFarBehind` it starts again at the final slot, and does not check the sends that it remembers.

**To try.** After such a skip, ask the history for a remembered send's status before giving out its nonce. There is no test yet.
