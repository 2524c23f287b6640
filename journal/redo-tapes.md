# Reusing results in a redo

**Reuse has since been [removed](redo-without-reuse.md).**

It builds what [redo-reuse.md](redo-reuse.md) measured. The aim was 300,000 redone in 1 s, or 2 s at full size.
**It is missed, and no run yet shows reuse to be faster.** Every figure is of one run, and none is from a quiet machine.

## Where the time went

At 734448e3, on 532 machines at 40,000 tx/s, 382,000 were revoked.

| From the reorg | What happened |
|---|---|
| To about 1 s | Builders and gateways undid their writes (0.2 to 0.4 s on one machine). Both builders read the owed keys, and until then nothing new passed. |
| To 4.2 s | The execution thread was always busy, at 11 µs a transaction: 6 in the engine, 4 around it and 1 on inputs. The builder used 5 to 6.6 of 8 cores. |
| Throughout | A frame took 9 ms to encode, 73 to upload and 140 in all to commit. Log nodes used 2 cores, and full gateways 3 to 4.5. |
| At 3 s | The forecast gave up, and 53,000 sends were refused. |
| To 6 s | The backlog drained at 110,000 a second. |

On one machine, 6 s after a reorg of 342,000 at 20,000 tx/s took 89 s of CPU, new load included: gateways 23, the builder 20, verifiers 16, chain nodes 10, the log 9, clients 8 and the standby 4. The profiles are flat.

## What is known of the old branch

| Option | Verdict |
|---|---|
| Only the frames | It would serve a standby. But they do not say who read a key, or who read randomness, and at least 39 to 51% must run again. Not built. |
| Keys in the frames | About a tenth more bytes on every link, always. Not built. |
| Keys and values in memory | 2 KB a transaction, for 21% run again. Not built. |
| **Keys in memory** | An estimated 100 bytes a transaction. Built. In a cluster 32% ran again. A standby runs everything. |

The engine notes each key where it opens or sets a cell. Reads of randomness go into a Bloom filter, since they can happen on any thread.
A run of old frames becomes one new frame. Results that stand are copied as stored, with only their words' places changed.
Tips are credits, so a fee recipient does not make every result change. If a rerun must wait or fail, the whole run goes to the engine.

Tests found two mistakes before it landed. Writes of code were not noted. And a fingerprint left out the chain, which only the builder's simulation saw, because the seeded test used one chain.

## What it gained

| | 734448e3 | With reuse |
|---|---|---|
| 24 machines, 40,000 tx/s | 353,721 in 4.8 s | 332,196 in 5.8 s |
| 16 cores of a saturated machine, 20,000 tx/s | 342,326 in 5.2 s | 323,646 in 5.8 s |
| 16 shared cores, 2,000 tx/s after the reorg; only the older build has LTO | 296,374 in 2.5 s | 291,330 in 3.0 s |

In the first pair the engine took 54% of the time under calm load in the newer run, and 33% in the older. So the host or other changes may explain the loss, but they do not show a gain.

The wrong guess was that a third of the transactions would take a third of the time. A frame of 2,100 had 700 reruns, which took the engine 14 ms: 20 µs each, against 8 for new work.
They are mostly swaps on one pool, and the engine's threads compete with loaders and encoders. On one machine its helpers' CPU fell only from 5.2 to 3.6 s, and planning and merging added about 0.6 s to the execution thread.
What the tape costs the main path was not measured. If a quiet comparison shows no gain either, reuse should go.

## Other changes, none timed alone

- Owed keys are gathered on all the loader's threads, and a view undoes writes in batches.
- The pool skips its sweep while every late send is spared. Sweeps took a fifth of the execution thread.
- The backlog may end 9 s after the reorg, where it had 7. The redo itself still has 7.
- A builder runs 40,960 ahead of the log, since 16,384 at 140 ms allows only 117,000 a second. The price is as many suspects for its successor.
- A second reorg brings no new trial once those suspects are redone.

## What stays open

- 720 calls that steer each other's keys take the real engine 0.8 s of simulated time. K33's test had run the serial one. But where every cold key follows from the last call's, only 58 of 80 calls were redone in 17 s, and no order-keeping redo can avoid those round trips (K17, K37).
- `pile-up.toml --scale 0.05`, on busy cores, had two `slow-refusal`. A successor redid 48,000 in 5.4 s, where a builder redid 25,000 of its own in 0.7.
- With a fee recipient nothing passes a redo, since frames do not say whether anyone read that account.
