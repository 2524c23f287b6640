# N2061, N2062: a restore kept calls whose effects had changed

- **Found by:** a model tester of the fix of N761, which caused them.
- **Showed as:** a sweep that had paid 11 coins became final with the same receipt, having paid 1. Calls that read `prevrandao` matched by chance in the rehearsal, and changed in the redo.
- **Cause:** only receipts were compared. A frame has no transaction's own writes to compare with.
- **Fix:** a call is void if its code moves coin, writes storage with no log, or reads randomness.
- **Cost:** payments of coin across chains and swaps for coin are void after a gap, as in 0.6.0. A call whose logs leave out some of its writes is still kept.
- **Test:** `a_call_is_kept_only_if_its_receipt_shows_all_that_it_did`.
