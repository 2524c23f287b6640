# N224: calls pass a revoked change of delegate, or a proxy's first `open` (fixed in part)

**Found by** a model tester of the fixes. Payments passed an account's owed EIP-7702 delegation to a vault, ran its old delegate, and were never credited. A call to a proxy passed its owed `open`, and never crossed, because a second user's `open` followed.

**Cause.** Only accounts with no code are hidden. And any transaction could give one its code.

**Fix.** The proxy has the fix of [N223](N223-factory-address.md), its test and its limit.

**Left.** The change of delegate, for which no fix has been tried (`known_n224_…`). The survey would have to note each code that an account had, and the frame that gave it.
