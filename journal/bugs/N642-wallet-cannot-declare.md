# N642: a wallet could not send `declare` through the package

- **Found by:** a model tester of calls and estimates.
- **Showed:** the package wrapped it in a `run`, which reverts.
- **Cause:** `eth_createAccessList` listed the standing declaration's slot under the system address, where keys mean chains.
- **Fix:** that address's storage is never listed.
- **Test:** "a wallet can make a standing declaration", which failed without it.
- **Cost:** none.
