# The builder's threads

On rented machines the builder levelled off at 120,000 tx/s with a third of its eight cores idle, and its frame loop was always busy
([the profile](slow-machines.md#the-next-bottleneck)). We asked what the work outside the engine costs, and whether the threads get in each other's way.

The table's runs are of the `pipeline` example, with the builder confined to 8 cores of a quiet 32-core machine, 500,000 users, a cold cache and a fresh seed.
Builds took turns. One frame in a hundred was replayed, and all were equal.

```sh
cargo run --release -p flotilla-builder --example pipeline -- --pin --touch-mib 3000 --users 500000 --rate 330000 --seconds 4 --check-every 100
```

## The roofline

| µs of CPU a transaction, at the highest rate | |
|---|---|
| The engine's workers | 9.9 |
| The frame loop, with the committer | 4.0 |
| Encoding and freeing | 5.9 |
| Decoding and predicting keys | 5.3 |
| Network, cold reads, listing reads | 3.2 |
| The view's updates | 1.3 |
| All | 30 |

So eight cores allow 270,000 tx/s, and the builder does about 205,000. Perfect overlap would gain a third. Anything more needs less work or more machines.
The profile is flat. We think that most of it is cache lines that another core wrote, since five threads touch each transaction, but the machine has no counters to show that.

## What we tried

| Change | Highest rate, thousands of tx/s | CPU at 80,000, µs | Kept |
|---|---|---|---|
| Before, with one thread that predicts keys | 218; 166; 166 | 34; 41; 35 | |
| Keys predicted by whichever thread decodes the batch; balance slots hashed in lanes; flat drafts | 225; 186; 201 | 43; 37; 39 | Yes |
| The same, with the engine's threads pinned | 215; 187; 229 | | No |
| One rayon pool for the engine, the view, decoding and encoding (rebased as `e544f91`) | 234; 193; 240 | 46; 39; 41 | No |
| That, pinned | 235; 208; 228 | | No |
| That, but decoding on tokio's threads | 217; 209; 233 | | No |
| That, but the view on its own threads | 213; 217; 241 | | No |
| A later build, on another machine | 227; 210; 199 | 36; 35; 38 | |
| That, with pools that reuse the thread that finished last (`7d1aed9`) | 217; 197; 202 | 34; 36; 38 | No |

- **Predicting on the decoding threads** removes a thread that took 3.9 to 5 µs a transaction, and so was nearly full at these rates. It also removes a timer. It saves no CPU, and at 80,000 it probably costs 2 to 3 µs.
  We did not time it apart from the other two changes in its row.
- **Hashing in lanes.** The encoder guesses which slots are balances, at one Keccak each. That was 17% of the network and encoding threads' time, and is about 1% in a later profile.
- **One pool** gained 4 to 19% at the highest rate, and cut idle cores from 1.9 to 1.5. But a contended frame holds all of the engine's threads for 10 ms, so the frame before it
  could not be encoded meanwhile. Waits limit the main number sooner than the builder's rate does, so we left it.
- **Warm threads** gained nothing. We had blamed tokio's blocking pool, whose thirty threads take turns, and freeing on a thread that did not allocate.

**A wrong lead.** On a crowded machine, pinning seemed to gain 25 to 65%: cores were idle while threads waited in run queues. Linux searches less for an idle core
when the machine as a whole is busy, which is probably the cause. On the quiet machine pinning gained nothing that stands out from the noise.

## Not built

The pool and the view's updates take 1.4 µs of the loop's 4.7, and could overlap the engine. That needs senders to stay in the pool while their frame executes, and
is bounded by the third above. The larger step is to keep a transaction on one core from decoding to encoding, which is what a worker of a builder group would do.
