# N92: `eth_call` failed for good on a long linked list

**Found by.** A model tester of the clients.

**How it showed.** A call that walked 2,000 entries at an older block needed "more than 1024 rounds of cold reads".

**Cause.** The limit on rounds was below what the gas cap allows.

**Fix.** It now follows from the gas cap.

**Test.** `tests/clients/simulate.test.mjs`.

**Cost.** Each round runs the call again, so the longest walks can still meet a read's limit of 20 s.
