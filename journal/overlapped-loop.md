# The builder's loop at 100,000 a second

## There was no stall

[The rehearsal](capped-rehearsal.md) refused 22,666 sends at 100,000 tx/s, and some waited 590 ms for the loop. We guessed at growing tables, dropped layers and the seal.
Its own metrics show none of those. The longest call to the engine took 21 ms, and the process never paused. The 590 ms was the deadline.

The loop was over 90% busy, so any slow spell of the machine put it behind. The hot pool is then served last, and had 22,383 of the refusals.
At full size the loop was 96% busy at that rate, and the builder's cap was about 115,000.

## The roofline

| µs a transaction | Rented, at full size | One shared machine, 16 cores |
|---|---|---|
| The loop, in the engine | 6.1 | 2.6 |
| The loop, elsewhere | 3.7 | 2.9 |
| All of the builder's threads | 58, with the machine's tunnels | 43 |
| Cap of the loop, tx/s | 102,000 | 181,000 |
| If it ran only the engine | 164,000 | 385,000 |
| Cap of eight full cores | 138,000 | 186,000 |

So overlap can gain a third on rented machines. **No arrangement of threads reaches 250,000 on them,** which would need 32 µs in all.
The 43 µs are about 16 in the engine, 8 in encoding, 5 in decoding and prediction, 4 in cold reads, 3 in allocating and freeing, and 2 each in the view and the pool.
No function has over 5%. Prediction in the gateways would move 3.5 µs, and they would need the engine's programs, so it was not built.
The next real step is workers on other machines, each of which takes a transaction from decoding to encoding.

## What was built

A frame of 1,024 or more executes on a second thread, which then gives its writes and the newly fetched keys to the view in one pass.
Meanwhile the sequencer admits arrivals and settles the offer. Arrivals from a signer that is on offer wait until then, and keep their place in the order.

These are single runs of the `pipeline` example, flat out with 500,000 users on 16 cores, at real-time priority on a busy machine, without link-time optimisation. Each pair ran back to back. Sampled frames equalled serial execution.

| Change | tx/s before | After | |
|---|---|---|---|
| The overlap | 192,000 | 211,000 | The loop's time outside the engine fell from 2.9 to 2.3 µs |
| Inputs wait while a full frame does; the budget is counted beside the view; queues are preloaded | 190,000 | 204,000 | Most of that was noise in the engine's time. Inputs fell from 0.33 to 0.17 µs, and the rest of the turn from 0.60 to 0.38 |
| Of that, preloading alone | | | **Worse:** an offer took 0.97 µs against 0.63. Removed in "do not preload the queues of an offer" |
| Three joins a frame, for fetched keys, execution and writes, at ordinary priority | 89,000 | 75,000 | **Worse:** twelve wake-ups in series. Not kept |

**The overlap has shown no gain on rented machines.** In one run each, with frames from 192 overlapped, both builds stopped at 90,000 to 98,000 with a third of their cores idle.
The time outside the engine fell from 7.3 to 6.3 ms a frame, but the engine's rose from 8.6 to 11.3. That build had other changes, and its host withheld 0.6 cores against 0.2.
At 40,000 its loop was 83% busy against 61%. At ordinary priority on our crowded machine, two pairs gave 36,000 for both, and 114,000 against 86,000 with the overlap.
We blame wake-ups, which take up to a millisecond on a parked virtual core. So only large frames now overlap. That threshold is untimed.

| Smaller change | Evidence |
|---|---|
| Four runtime workers, not two, since they also predict small batches | At the cap on rented machines, cold reads took 15 to 17 ms against 19 to 24. Not timed alone |
| The gate's tables hold hashes, and a batch lists its keys once | Its two largest items fell from 1.0 to 0.7 µs |
| A builder that is alone touches its cache's memory in the background, once it has outgrown its first GiB | **Worse.** Clearing pages was 5% of the loop's thread. But while 8 GiB were touched on a rented machine, a call to the engine went from 2.2 to 7.8 ms, and 2% were refused at 40,000. Removed in "do not touch a builder's cache ahead under load" |
| Predicted keys gather for 4 ms, not 10 | A cold read took 13 to 18 ms at full size, with chain nodes 7% busy. On the simulated network the longest falls from 15 to 9 ms. It costs up to 2,400 more packets a second at the builder, which is away from the aim of 4,000 |

## Refusals that were not needed

- **A cold start.** A trace at 40,000 showed a backlog that lasted 130 ms, reported as a wait of up to 540. So 735 sends were refused. A wait is put at up to seven times the backlog's age, and that is now twice while the engine is gaining programs quickly. True overload then shows after 150 ms instead of 43.
- **A takeover.** At full size the successor had 4,400 misses in its first second. It had never predicted a key, so its scouts knew no contract. A standby now predicts what it rehearses.
- **One contract on every chain.** None of its 64 lanes is heavy, so `game-season.toml` overloaded the common line. Lanes of one address now form a family, which gets a line once the common one is behind and the family brings a quarter of the gas.
  In a run at 35,000 with three threads, the backlog of the later phases stood in that line. A report cannot show the gain, since it counts that contract's callers as bystanders.

**These three changes were reverted.** None had a measured gain, and with them the simulation's seed 68 missed promise 8 by up to 343 ms. There a blackout leaves sends in doubt, and a low gas limit seems to keep them waiting. Reverting the families alone did not cure it. The margin is thin, so the revert may only have moved the timing, and the fault is still listed as open.

**Families came back** once that seed had been [traced](swamped-builder.md) and they had been measured. A one-thread builder got 3,600 burns of 500,000 gas a second, spread over 64 chains, beside 400 cross-chain payments, for 7 s.
Development builds took turns on a crowded machine. Without families, 2,369, 2,252 and 2,355 of about 3,850 payments were refused. With them it was 1 and 3, at a p99 of 85 and 175 ms, and the third run was cut short. That build also had the last two changes of that entry.
The cost is in a general surge, where a large family goes last. On an overloaded gateway, 16% of the token transfers were served and 34% of the cross-chain payments.
