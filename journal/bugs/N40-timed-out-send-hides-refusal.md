# N40: a send that timed out never showed its refusal

**Found by.** A model's review of the design.

**How it showed.** Code 4 says to ask for the status, which went from `pending` to `unknown`.

**Cause.** A refusal was kept only if the sender had been given the hash.

**Fix.** It is also kept if any request for the transaction has left, or was a repeat.

**Test.** `tests/clients/sends.test.mjs`.

**Cost.** These share the 50,000 kept refusals.
