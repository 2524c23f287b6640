# N535: a failed deposit blocked a token like USDT

- **Found by:** a model tester of the bridge.
- **Showed:** every later deposit reverted in `approve`.
- **Cause:** such a token changes an allowance only to or from zero.
- **Fix:** an allowance that is enough is used, and a smaller one is reset first.
- **Test:** "a deposit that failed leaves no allowance in the way of the next", in `tests/clients/bridge/ethereum.mjs`.
- **Cost and limits:** one more read.
- **Without the fix:** with an approval sent every time, the test's next deposit failed on a revert.
