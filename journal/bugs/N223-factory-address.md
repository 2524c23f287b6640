# N223: a redo gave a factory's address to another owner (fixed in part)

**Found by** a model tester of the fixes. Two users got wallets from a factory that uses `CREATE`. In the redo the first waited behind her own costly call. The second passed, took her address, and got a payment that was meant for her.

**Cause.** Any transaction could give a hidden account its code.

**Fix.** While a transaction of the frame that created an account is passed, only a batch with another transaction of that frame may create it. [N222](N222-unrelated-deployments-held.md) has the mechanism and its cost.

**Tests.** `a_factory_does_not_give_an_owed_address_to_a_later_caller`, and `known_n223_…` for what is left.

**Left.** A frame has only net writes, so it does not say which of its transactions created an account. If others of that frame run in the batch, the address can still be taken, or a proxy called before its second `open`. Under load that is the usual case.
Hiding the account whenever any of its frame is passed would let one costly call hold up all of that frame's deployments, as in N222. A whole fix needs each creation's transaction, from the frame or from a replay.
