# N1444: `import` took some things that were listed twice

- **Found by:** a model tester of the operator's tools.
- **Showed as:** an account with two balances got the last. A contract of 140,000 slots that listed one as set and as cleared kept the old word.
- **Cause:** no field was noted as seen, and a large contract's zeros were dropped before the search for repeats.
- **Fix:** a repeated field is refused. A large contract that has any zero is searched again with its zeros. One pass would not do, because the root is built from subtrees that must not be empty.
- **Cost:** a second sort for such a contract. Geth dumps no zeros.
- **Test:** "an account with two balances is refused", and the one after it, in `tests/clients/known-commands.test.mjs`.
