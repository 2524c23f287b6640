# The fix of N521 gave a credit to an account that runs no code

- **Found by:** CI, in "users leave after seven days".
- **Showed:** `escape` said that an EIP-7702 account had no balance, though its deposit was in the last checkpoint.
- **Cause:** the bridge took any code for code that runs, but this account's delegate had none. Its deposit became a credit, the relayer paid that only after the last checkpoint, and a freeze lost credits (U2).
- **Fix:** the bridge asks `Chains.hasCode`, which follows a delegation. An account whose code does run still gets a credit, so the loss itself ends only with the fix of U2.
- **Test:** that one, unchanged, and `test_aDelegateWithNoCodeMakesNoCredit`.
- **Without the fix:** with any code counted as code that runs, the Foundry test failed on the key's balance. The cluster test was not run so.
