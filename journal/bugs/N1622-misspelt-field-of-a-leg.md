# N1622: a leg with a misspelt amount paid 0, with success

- **Found by:** a model tester of the clients. A second found that the first fix checked numbers, but not names.
- **Cause:** `run` and `leg` dropped the fields that they did not know. So did `withdrawal`, where a misspelt `token` withdrew coin.
- **Fix:** they share `send`'s check, `refuseSurplus`. A leg's `chainId` must be a whole number.
- **Cost:** a program that passed other fields must leave them out.
- **Test:** "a misspelt field of a leg or a withdrawal is named", in `sdk/test/scripted.test.mjs`.
