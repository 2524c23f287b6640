# N335: the manual's proof checker accepted a false proof

**Found by** a model tester of the clients, who cut a true proof into 256 shards and moved a leaf to the wrong one. The checker gave the true root and a zero for a word that held 1000. It never looked at the balance, nonce or code hash.

**Cause.** A shard's only leaf moves up, so just its path shows which shard it is in. The Rust verifier checks that. `proof.mjs` was written from the manual, which left the rule out.

**Fix.** It refuses a hidden or misplaced leaf and an impossible number of shards, and compares every field of the reply with the proof. Keys are compared as numbers, since two spellings of one key would have shown the second as absent.

**Tests.** The two named "the proof checker …" in `tests/clients/verify.test.mjs`. Both failed without the fix. **Cost.** None.
