# A valid transaction gets through an idle cluster

Three kinds were refused as overload with cores to spare. Each had its own cause, and none needed new gas prices.
Figures are single runs of debug builds on six shared cores.

## Gas that took too long (K24, K43)

Only P-256 checks could outlast the deadline: about 64 ns a unit of gas, or 1.07 s at the cap. We meant to reprice them, and measured the library first.
With revm's AWS-LC backend they take 5.3 ns. The slowest precompiles that we timed are now BN254 addition (17 ns), BLAKE2 (13) and BN254 multiplication (10),
so 0.3 s at the cap. Point evaluation and most of BLS12-381 were not timed. A test compares the two P-256 libraries at the edges of every field, since old records must replay.

A call that reads its slot loses its result at a seal. While it runs again, a slot of under 1 s now lasts up to 1 s. The default slot is never stretched.

## Calls that needed most of a second (K42)

The deadline of 600 ms leaves 400 for the queues after execution, and an idle builder has none. So with at most 32 senders in the pool, a long call gets 900 ms.
Of sixteen calls that each read 7,000 cold keys, 2 ran before. Now all do, in 0.79 s, or 6 when the cores are saturated. What was fetched stays for the resend.

Giving chains of dependent reads the same grace was tried and dropped: they already keep their progress.
**Left:** a call with thousands of dependent cold keys still needs a resend for each few hundred. Gas cannot tell those reads from independent ones.

## Calls that steer each other's keys (K41)

When a hot hash picks the cold key, each call that runs changes every other call's key. One was served for each round trip, and 10,897 of 12,150 were refused at 1,500 tx/s.

| Step | Refused |
|---|---|
| Run the waiting calls in order as if missing keys were absent, fetch those, and hold the lane's order meanwhile (a convoy) | 10,810 |
| Also stop the engine guessing that contract | **0** |

The first step had the right keys in memory. But workers guess on the state at the frame's start, and the committer believed their missing keys.
A lane forms a convoy only once a run in order has given most of its waiting calls other keys, so ordinary misses still wait for nobody else's.
At first one such call was enough. A game with a thousand arrays then had 14% refused for cold reads, and twice the pool's cost. We blame convoys, but have not timed it again.
