# N1339, N1525: a sender's call did not keep its expiry

- **Found by:** model testers of an exchange's launch and of wallets.
- **Showed:** an order that was good for 8 s waited 20 s for its turn, and ran. A call with `expiresInMs: undefined` lost its sender's 250 ms, and one with `onSigned: undefined` its storage.
- **Cause:** the time of the call was raised to the network's, which was read after the wait. Options were merged by a spread.
- **Fix:** a reading of the network's time now gives how far the machine's clock is behind, and that is added to the time of the call. An option that is `undefined` or `null` counts as not given.
- **Cost:** none.
- **Tests,** in `scripted.test.mjs`: "the time that a call waits counts towards its expiry…" and "an option that is undefined or null…".
