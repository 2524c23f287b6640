# N16: a genesis balance near 2^256 wrapped

**Found by** a model tester of genesis files, with that of `geth --dev`. A stranger's SELFDESTRUCT of 100 wei left the rich account with 91.

**Cause.** SELFDESTRUCT adds with wrapping, as revm does, which is sound only while the supply fits in a word. Nothing bounded the supply, and an account of `--alloc` counts once for each chain.

**Fix.** `up` and `plan` refuse 2^255 wei or more over all chains, and name the richest account. The other half of the range is for generated users.
The check is not made when a directory is opened, since an existing network must still start.

**Test.** `a_supply_that_could_overflow_a_balance_is_refused`.
