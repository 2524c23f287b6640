# N16: a genesis balance near 2^256 wrapped

**Found by** a model tester of genesis files, with that of `geth --dev`. A stranger's SELFDESTRUCT of 100 wei left the rich account with 91.

**Cause.** SELFDESTRUCT adds with wrapping, as revm does, which is sound only while the supply fits in a word. Nothing bounded the supply, and an account of `--alloc` counts once for each chain.

**Fix.** `up` and `plan` refuse 2^255 wei or more over all chains, and name the richest account. The other half of the range is for generated users.
The check is not made when a directory is opened, since an existing network must still start. For those, from version 3 of the rules, a SELFDESTRUCT that would overflow its heir
fails its frame, as a CALL does. The judge has the same rule, written apart.

**Left.** A signer that is paid up to 2^256 within its own transaction has that transaction's gas refund burned.

**Tests.** `a_supply_that_could_overflow_a_balance_is_refused`, and `a_selfdestruct_that_would_overflow_its_heir_fails_from_version_3_of_the_rules`, which failed without the rule.
