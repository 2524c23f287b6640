# N93: `flotilla_getProof` read a key without `0x` as decimal

**Found by.** A model tester of the clients.

**How it showed.** It proved slot 10 where `eth_getStorageAt` read slot 16.

**Cause.** It had its own parser.

**Fix.** Both use one.

**Test.** `tests/clients/memory.test.mjs`: "proofs that wait for finality…".

**Cost.** None.
