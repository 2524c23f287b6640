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

**Reuse cost about what it saved.** In a half second with no new frame, a redone transaction took 8.9 µs of the execution thread: 3.1 in the engine, 1 on writes, 0.8 on inputs, and 4 on the rest, such as planning and merging.
A second later the backlog took 6.1 µs each, with no reuse. So "Remove the reuse of results in a redo, and its tapes" deletes it.

**A slow commit closed the window.** Once the oldest frame had waited 200 ms, only 8 could be on their way, new ones included. That allows 65,000 a second at 250 ms, whatever `RUN_AHEAD` says.
A redo's frames no longer count towards those 8. Loopback never commits that slowly, so only a test in simulated time shows the change, and it has not been timed on real links.

**Patches may cost more than they save.** One holder fetches the bases that it lacks, expands the patch and syncs it, and only then relays the whole body over one connection to each of the others.
Other large frames go in thirds. The two ways were never compared on real links. Patches also needed the same zstd output on both nodes, and a slow one held all later frames for over 300 ms. So they were removed after 0.4.0, which has their code. A redo now sends whole bodies over the builder's link. A builder of 0.4.0 does so too once its patch is refused.

## Timed on one machine

32 quiet cores, with the builder alone on 8, and release builds without LTO. The load was `three-failures.toml`'s mix at 40,000 tx/s for 20 s, with a 3-slot reorg at 14.5 s. The builds took turns, and the newer has only the two changes above.

| Runs 1 / 2 / 3 | With reuse (07b100f5) | Without |
|---|---|---|
| Revoked, thousands | 328 / 320 / 345 | 345 / 348 / 332 |
| Redone, s | 2.53 / 2.09 / 2.28 | 2.43 / 2.31 / 2.08 |
| The same, µs each | 7.7 / 6.5 / 6.6 | 7.0 / 6.6 / 6.3 |
| Recovered, s | 3.5 / 2.6 / 2.7 | 3.1 / 2.9 / 2.6 |
| Builders' CPU in the whole run, µs a transaction | 92 / 82 / 82 | 87 / 85 / 82 |

No run had a refusal or a violation. **The ranges overlap, so the removal gains only less code.** The guess that tapes slowed the main path is not borne out either.

In the second run without reuse, undoing took 0.03 s, and the owed keys came at 0.54 s. The execution thread was busy for 2.19 s of 2.27: 1.60 in the engine, 0.21 on writes, 0.13 on inputs and 0.13 on new frames.
About three frames were on their way, and the builder used 6 cores. Half of its CPU went on loading, encoding and intake, with a flat profile.

These ran once each, without reuse and with no cores set apart.

| Load | Revoked | Redone | Refused | `check` |
|---|---|---|---|---|
| A game's contracts, 30,000 tx/s | 252,145 | 1.9 s | 0 | Passes |
| `bots.toml`, 25,000 tx/s | 225,886 | 4.4 s | 11,840 | 1 violation (`slow-refusal`) |
| Tidewater's mix, 100,000 tx/s | 787,550 | 7.3 s | 474,662 in the whole run | 5 violations, with `slow-refusal` |
| `pile-up.toml` | 213,834 to 887,458 | 4.0 to 13.2 s | 1,697,528 of 5,200,000 | 16,116 `slow-outcome`, 3 `slow-refusal`, 2 `no-recovery`, 1 `collapsed` and a takeover of 2.3 s |

The first two were redone sooner than their slots had taken. Pile-up's slowest redo was that of its rejected record, of 272,075.

**Giving up makes a long redo longer.** The 787,550 went at 170,000 a second for 2.5 s, and at about 60,000 from 3.5 s on. New frames took 1.4 s in all, and the work before each redone frame 1.2 s.
The likely cause is that a forecast which no longer fits brings back short turns and sweeps of the pool. At the first rate it would have taken 4.7 s. This is the next thing to fix.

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
| K35 | Speed alone, as above. | `tests/known-sizes` |
