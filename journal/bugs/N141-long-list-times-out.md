# N141: a call over a long list timed out at an older block

**Found by** a model tester of the gateway's fixes. A walk of 7,000 entries took 11 ms at a new block, and timed out eight final slots later.

**Cause.** Each cold key took a round of its own, and each round ran the call from its start, which is quadratic.

**Fix.** After 16 rounds, once a run takes longer than fetching its missing keys singly would, the call moves to a thread of its own. It stops at each miss
and goes on from there. The thread runs only while a worker waits for it, so it keeps to its connection's share, and counts as 32 MiB.

**Rejected.** Fetching from the worker: a slow chain node would hold threads that all clients share. Guessing keys from the newest state: that is cold too on a
new gateway, and the list may have changed.

**Test.** `simulate.test.mjs`: "a costly call that walks a long list…".

**Cost.** Each key still takes one round trip to a chain node. The gas cap buys about 7,900, which fit a read's 20 s if a trip takes under 2.5 ms.
