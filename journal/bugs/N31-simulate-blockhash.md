# N31: BLOCKHASH was zero in simulations

**Found by.** A model tester of the gateway.

**How it showed.** `blockhash(n - 1)` was zero in `eth_simulateV1`, and in a call with the next `number`.

**Cause.** They kept the base slot's ancestors, which end before it.

**Fix.** A call also has the base slot's own hash, and a simulated block those of the simulated blocks before it.

**Test.** `tests/clients/simulate.test.mjs`.

**Cost.** None.
