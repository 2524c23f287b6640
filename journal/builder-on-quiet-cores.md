# The builder alone, on quiet cores

## The question

[Turns](turns.md) were built on a machine too busy to time them. Their aim was 2.5 times 0.5.0. What do they give, and why did a frame come to take [twice as long](new-path-on-one-machine.md) to execute?

## How it was timed

The `pipeline` example, in release builds, on a quiet machine of 32 EPYC cores. 0.5.0 and the new build took turns, three times each, with fresh seeds. The builder had 8 cores to itself. Two examples ran at a time, on separate halves of the machine.
Every transaction was executed, and one frame in 200 was replayed serially and was equal. The host withheld 21 CPU-seconds from 0.5.0's third round, and at most 2 from any other.

```sh
pipeline --pin --gateways 8 --touch-mib 2500 --check-every 200 --users 2000000 --rate 400000 --seconds 3.5    # flat out
pipeline --pin --gateways 8 --touch-mib 2500 --check-every 200 --users 300000 --rate 40000 --seconds 5
```

The variants were switches that were not kept. **The code that stayed is no single row:** it writes back in the turn, and has frames of 512.

## Flat out: 1.2 times, and not 2.5

| Tidewater | Thousand tx/s | CPU, µs | The turn, µs | A frame's execution, ms |
|---|---|---|---|---|
| 0.5.0 | 175, 160, 143 | 35, 39, 40 | | 5, 6, 7 |
| Turns, with frames of 1,024 | **190, 203, 190** | 37, 35, 36 | 4.7, 4.4, 4.6 | 23, 21, 23 |
| That, writing back after the turn | 187, 176, 185 | 38, 41, 37 | 4.5, 4.8, 4.3 | 22, 24, 22 |
| That, with frames of 512 | 185, 185, 193 | 39, 40, 37 | 4.2, 4.4, 4.0 | 14, 14, 13 |

| Limit | µs a transaction | Allows |
|---|---|---|
| All threads, on 8 cores | 36: workers 21, the runtime 12, the sequencer 2.6, the engine's other threads 1 | 220,000 tx/s |
| The turn | 4.6, of which the write-back is 1.3 | 217,000 |
| The sequencer | 2.5 | 400,000 |

The builder is at nine tenths of both its first limits. 2.5 times is 400,000, which needs 20 µs in all and a turn of 2.5. Of the workers' 21, encoding is 7. A profile of a development build had no function of ours above about 3% of its thread.
**So the CPU a transaction was not brought down.** Moving prediction to gateways would save the builder about 4 µs, and was not built.

| Contended, thousand tx/s | 0.5.0 | New |
|---|---|---|
| `bots.toml` | 43, 39, 30 | 45, 41, 43 |
| `v3-rush.toml` | 98, 82, 91 | 105, 95, 107 |
| `four-books` | 85, 66, 80 | **61, 58, 69** |

All three are bound by the turn, which takes 23, 9 and 15 µs. `four-books` has lost about a quarter. The likely cause is the schedule tier, which [spared the committer](hops.md#the-schedule) on just that workload. It was not put back. `bundles.toml` was not timed; [its causes](hops.md#why-bundles-were-slow) stand.

## The wait

| At 40,000 | p50, ms | p99 | Execution | The builder's CPU, µs | The log's |
|---|---|---|---|---|---|
| 0.5.0 | 19, 19, 20 | 26, 27, 28 | 1.2, 1.4, 1.5 | 50, 56, 63 | 25, 26, 27 |
| Turns, as they were | 25, 26, 23 | 41, 45, 37 | 3.0, 3.5, 2.9 | 52, 57, 50 | 26, 25, 25 |
| The warmest worker first | 20, 20, 20 | 32, 29, 34 | 2.4, 2.9, 2.5 | 44, 54, 48 | 25, 29, 28 |
| And helpers for a lone frame | **19, 20, 18** | **26, 27, 26** | 1.6, 1.9, 1.6 | 52, 61, 51 | 27, 31, 27 |
| And gathering for 2 ms, not 4 | 15, 16, 15 | 22, 23, 22 | 1.1, 1.2, 1.1 | 50, 57, 54 | 39, 43, 40 |

The last three rows also write back after the turn.

- **Workers took frames in rotation,** so each began with a core's caches and a scratch space that had been idle for 28 ms. The last to finish now goes first.
- **One core drafted a whole frame while six idled.** A frame of 96 to 511 transactions that finds no other out now has the engine's helpers.
- **Gathering stays at 4 ms.** Halving it saves 3 ms for half a core of the log's, before the cost of twice the frames to every gateway, chain node and verifier.

**At 100,000 the wait is still longer than 0.5.0's.** The p50 was 26, 27 and 23 ms, from 33, 30 and 28, where 0.5.0 had 20, 21 and 23. A frame is then nearly always out, so the next takes one core, and 5 to 7 ms instead of 2. Letting idle helpers draft for such frames is the next thing to try.

## Writing back after the turn: built, and removed

On rented machines at 100,000, the turn was busy for 23 s of 30, and 8 of those went on the write-back. (It has since been [put back](builder-roofline.md).) So the baton carried a table of each frame's writes, and the view took them in a relay of its own. It is the commit "Write a frame to the view after its turn".

With cores to spare it took the turn from 5.0, 4.3 and 3.6 µs to 3.4, 3.3 and 2.9, together with the warmest worker. Flat out, the only place where the turn binds, it gained nothing. We had expected 1.3 µs. Probably a write-back that waits for a core leaves several tables, in other cores' caches, for each stale key to be looked up in.

## Frames of 512

They gave the rate of frames of 1,024, and executed in 14 ms instead of 22, for 3 µs more in the log. So a frame now takes more than 512 only while the log has kept one waiting for 100 ms.
