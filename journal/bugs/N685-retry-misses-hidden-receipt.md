# N685: the package's retry of a large payment missed its hidden copy

- **Found by:** a model tester of the clients.
- **Showed:** a proxy's repeat hid that a payment of 60% of a balance had executed. Every retry then failed for funds, which says that it had no effect.
- **Cause:** the estimate came before the search for that copy, and ran on the state that the copy had left.
- **Fix:** a failed estimate is thrown only after that search, for which the nonce is read again.
- **Test:** "a retry gives the hidden copy's receipt though that copy makes its estimate fail", which failed without it.
- **With a follower at the same URL,** a model tester of that fix still got refusals until the copy was final, since a follower calls its nonce free. A retry now looks up the call's first refused send whatever the nonce says. "…though a follower tells it the nonce" failed without that. To look up every one would cost a long run of retries thousands of reads each, so a later retry's copy is still missed until it is final: "known issue N685".
- **Cost:** one more read in the retry of a refused call, and another if its estimate fails.
- **In the end** that search and its tests were deleted. [A refusal is now final](../final-refusals.md), so a retry has no hidden copy to find.
