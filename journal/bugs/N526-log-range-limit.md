# N526: a provider's limit on log ranges stopped exits

- **Found by:** a model tester of assumptions about other systems.
- **Showed:** a forced withdrawal was never sent, and a day later checkpoints were `Overdue`.
- **Cause:** one request spanned up to 500 blocks.
- **Fix:** each request is for one block, which the portal names.
- **Test:** "exits are served though their logs lie far apart…", in `tests/clients/bridge/ethereum.mjs`.
- **Cost and limits:** three requests for each block that has messages.
- **Without the fix:** with each request starting at the block of the first message that is wanted, the test got no checkpoint that served the exit in 120 s.
