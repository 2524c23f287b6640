# N685: the package's retry of a large payment missed its hidden copy

- **Found by:** a model tester of the clients.
- **Showed:** a proxy's repeat hid that a payment of 60% of a balance had executed. Every retry then failed for funds, which says that it had no effect.
- **Cause:** the estimate came before the search for that copy, and ran on the state that the copy had left.
- **Fix:** a failed estimate is thrown only after that search, for which the nonce is read again.
- **Test:** "a retry gives the hidden copy's receipt though that copy makes its estimate fail", which failed without it.
- **Cost:** one more read when the retry of a refused call fails its estimate.
