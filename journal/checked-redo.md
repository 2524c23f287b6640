# The redo of a rejected record

## The problem

After verifiers rejected a record, the builder redid it with the serial engine, in case the fast one was the cause. That is 23,000 to
30,000 tx/s on a quiet core, less than the load, and a reorg during the redo inherited it. One audit saw it last 107 s. The serial engine
also never says that a transaction is long, so the rule that drops one which has become far costlier did not apply.

## Options

To replay part of a frame, the plain machine needs the state at that part's start. Only the last option was built.

| Where that state comes from | Verdict |
|---|---|
| Whole frames, each checked on its own core while the builder runs on | The best overlap, but it needs a snapshot of the view for each frame, and a rewind of the view, the queue and the budget on a mismatch. |
| The committer notes its cells every so many transactions | One call a frame, so the least overhead. No replay can start before the call ends, unless the committer hands them out. It also puts a second job into the hottest loop. |
| **The engine is called on runs of the frame, and each run's net writes are the next one's start** | Built. It needs nothing but the engine's public interface, so it holds whatever the engine becomes. |

Runs shrink, each a sixth of what is left and at least 96, so that all replays end at about the same time. The replay is compared with
the whole proposal: receipts, refusals, writes and reads. A run that agrees proves the next one's start.

Three details:

- A program does not read the code that it stands for, so a replay can lack a key that the proposal did not. That is a wait, not a fault.
- A replay is never interrupted. A run therefore holds at most two full-size transactions' gas.
- When a run stops at a missing key, the rest of the offer goes to the engine at once, so that it is one round of fetching, not one a run.

On a mismatch the builder gives up all programs until it restarts. Banning one program would not do: the same path would be traced
into the same program, new work is not checked, and a difference in a run's net writes does not name a transaction. A ban by contract,
found by halving the run, would be gentler. A fault outside programs, as in the committer, survives the switch: the redo stays right,
but new work can be rejected again.

## Measurements

`cargo run --release -p flotilla-builder --example pipeline -- --rate 40000 --seconds 5 --users 300000 --standby --reject`

**The target of 120,000 tx/s on 8 cores is not shown.** The machine had a load average of 47 to 97 on 32 cores, and the whole process,
log included, got about three of them. Each row is one run, of 200,000 transactions unless it says otherwise. CPU is in µs for each transaction.

| | Load | tx/s | Execution thread | Engine's helpers | Replays | Loading, signers, cold reads, encoding |
|---|---|---|---|---|---|---|
| Serial, as before | 91 | 18,400 | 47.5 | 0.2 | 0 | 58 |
| Checked | 75 | 18,700 | 17.0 | 9.5 | 48 | 54 |
| Checked | 84 | 18,000 | 16.5 | 5.6 | 42 | 46 |
| Checked, runs of a quarter and at least 256 | 77 | 16,400 | 15.2 | 11.4 | 49 | 54 |
| Checked, signers frame by frame, 500,000 users | 47 | 39,400 | 16.6 | 13.5 | 50 | 62 |
| The same, under `perf` | 87 | 15,700 | 15.6 | 9.9 | 45 | 60 |
| The same, 360,000 transactions of 1,000,000 users | 58 | 21,200 | 14.9 | 7.3 | 38 | 55 |
| An operator's reorg with a warm view, for scale, 500,000 users | about 50 | 83,900 | 4.4 | 9.2 | 0 | 14 |

With three cores there is no gain. What the figures do show is that the serial part fell from 47 µs to 17. They also bound the rate at
this crowded machine's speeds: 17 µs is 60,000 tx/s, and so is 110 to 130 µs in all on 8 cores. I had expected about 7 µs on the execution thread. Three things
that I had left out:

- A rejection also clears every builder's view, so each key is fetched and installed again.
- In a short run the calling thread does most of the guessing itself, and each run waits for its helpers to wake.
- Recovering signers with a second check costs about as much as a replay. Doing it for 1,024 at once and not for each abandoned frame
  gained little that I could tell from noise.

Next: measure on 8 quiet cores. Then take the start states from the committer, which brings the execution thread back to one call a frame.
