# U16: `stateRootBlock` can be older than the newest verified slot (open)

- **Found by:** a model tester, in the [checks of right answers](../checks-of-right-answers.md).
- **Showed:** in 4 of 715 slots. The two roots that were read were right for the slot named.
- **Cause:** the builder names the slot in its seal, and a verdict can reach the log before that seal does.
- **No fix was tried.** The builder must know the header before the commit, to build on it, so the log cannot choose. Refusing such a seal would throw away all that was built behind it.
- **Test:** `known_u16_…`, on the log's ledger.
- **Cost:** none.
