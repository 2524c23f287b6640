# A redo without reuse

The aim was 380,000 redone in 1 s on one machine, and in 2 s at full size. **It is missed.**

## Where the time went

These are the builder's metrics from the second run at full size, with [reuse](redo-tapes.md): 382,732 revoked at 40,000 tx/s, on 8 cores.

| From the reorg | Redone a second | Execution thread busy | Upload | Commit |
|---|---|---|---|---|
| To 1 s, while the owed keys were read | 24,000 to 62,000 | 76 to 100% | 24 to 89 ms | 56 to 245 ms |
| To 2.5 s | 76,000 to 91,000 | 87 to 98% | 80 to 88 ms | 186 to 209 ms |
| To 5.5 s | 47,000 to 86,000 | 50 to 87% | 96 to 157 ms | 208 to 292 ms |

Encoding took 6 to 10 ms a frame. The forecast gave up after 3 s, and refusals began.

**Reuse cost more than it saved.** In a half second with no new frame, a redone transaction took 8.9 µs of the execution thread: 3.1 in the engine, 1 on writes, 0.8 on inputs, and 4 on the rest, such as planning and merging.
A second later the backlog took 6.1 µs each, with no reuse. So "Remove the reuse of results in a redo, and its tapes" deletes it.

**A slow commit closed the window.** Once the oldest frame had waited 200 ms, only 8 could be on their way, new ones included. That allows 65,000 a second at 250 ms, whatever `RUN_AHEAD` says.
A redo's frames no longer count towards those 8. Loopback never commits that slowly, so only a test in simulated time shows the change, and it has not been timed on real links.

**Patches may cost more than they save.** One holder fetches the bases that it lacks, expands the patch and syncs it, and only then relays the whole body over one connection to each of the others.
Other large frames go in thirds. Patches stay, since the two ways have not been compared on real links.

## The roofline

At 6 µs each, the execution thread needs 2.3 s for 380,000, and new sends that pass take their share on top.
The log sent about 8 times the frames' bytes, so 145 MB of redone frames are 1.2 GB for five machines. None sent over 106 MB/s, which also makes 2.2 s.
So a faster engine alone would not reach the aim at full size. The prototype's 0.2 s counts only the working out of results. To come near it, followers would have to take patches on the old frames' boundaries, and the builder would have to keep values as well as keys.

## What stays open

| | Why | Expected failure |
|---|---|---|
| K17, K33 | Where each cold key follows from the last one's value, every read is a round trip. A bound in time would have to reorder or drop valid transactions. | `known_k17_k33_…` |
| K37 | A revoked transaction has no receipt until that redo reaches it, and a refusal would be false. | `known_k37_…` |
| N265 | Competing transactions run first, and the operator chooses how long they take. | `known_n265_…` |
| K32 | Nothing may pass until the owed keys are known. A standby could keep them for all unfinal slots, at a constant cost. Not impossible, and not built. | `known_k32_…` |
| K39 | A wrong cached value may be why the record was rejected, so the cache cannot be kept unchecked. | `known_k39_…` |
| K35 | Speed alone. | `tests/known-sizes` |
