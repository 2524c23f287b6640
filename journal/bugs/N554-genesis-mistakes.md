# N554: `plan` made mistakes in a genesis file permanent

**Found by** model testers of launching a network, and of proofs.

**How it showed.** An anvil dump funded public keys on a real network. Decimal storage was read as hex. An address with a wrong checksum got the supply. Code at the coin logs' address forged them, and a proxy's code passed for a proxy anywhere.

**Cause.** `--alloc` checked only the shape of its file.

**Fix.** Each is refused, with the account's name. Refusing every storage word without `0x` was the first idea, but geth's dumps have such values. Those come with a `root`, which shows that they were read rightly. Besu's have 64 digits.

**Tests.** Four in `alloc/tests.rs`, from `storage_that_could_be_decimal_is_refused_unless_a_root_confirms_it` on.

**Second fix.** At first only anvil's ten accounts were known to be public, and a model tester funded Besu's. `crates/import/src/published.txt` now lists 104: twenty from each of four well-known mnemonics, the keys 1 to 20, and four single keys. `only_a_test_network_funds_public_keys` covers it.

**Limits.** No list is complete. Networks that exist are not checked again.
