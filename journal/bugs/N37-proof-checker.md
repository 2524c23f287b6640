# N37: the manual's proof checker rejected true proofs

**Found by** a model tester of shards. It gave another root, or threw, when an absent key ended at the leaf of a present one.

**Cause.** A witness counts the keys under a node in the order of their paths, and `tests/clients/proof.mjs` in the order of the request.

**Fix.** It sorts them.

**Test.** "a proof gives the values and the root of its own slot", with 40 proofs of one present key among 63 absent ones. **Cost.** None.
