# N57: 64 waiting proofs shut out all other reads

**Found by.** A model tester of the gateway.

**How it showed.** They took all 16,384 turns.

**Cause.** A proof slept until finality while it held its turns.

**Fix.** It gives them up, waits, and starts again for the slot that its tag had named.

**Test.** `tests/clients/memory.test.mjs`: "proofs that wait for finality…".

**Cost.** None.
