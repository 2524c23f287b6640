# Keeping a redo on the workers

Only a calm redo of light transactions ran on the workers. The aims were heavy calls side by side, a calm redo's rate after any fault, and 400,000 in 1.5 s. **The first is met in part. The others are missed.**

## How it was timed

The `pipeline` example in the dev profile, with the builder, its log and the stand-ins on the same 7 cores. The rest of the machine had a load of 60 to 260. The builds took turns, with one seed for each pair, and the new one has all the changes. Each row uses mainly one of them.

| Runs 1 / 2 / 3 | Before | After | The limit |
|---|---|---|---|
| **Heavy calls:** 15,000 from 5 s, 7% of them burning 5 million gas, s | 6.6 / 8.4 / 8.3 | 2.7 / 3.2 / 2.8 | 1.7: 12 CPU-seconds |
| **A rejected record:** 144,000, s | 3.8 / 4.2 / 4.3 | 2.9 / 4.3 / 3.4 | 2.5: 120 µs each |
| The sequencer's µs for each | 20 / 23 / 22 | 7 / 12 / 9 | |
| **With 8,000 new sends a second:** 59,000, s | 0.76 / 1.09 / 0.87 | 0.70 / 0.70 / 0.75 | |
| New sends that passed | 1,624 / 2,488 / 1,963 | 1,053 / 1,560 / 1,659 | |
| **Calm:** 192,000, s | 1.36 / 1.49 / 1.34 | 1.34 / 1.68 / 1.45 | 1.1: 40 µs each |

The calm redo has 15% more frames, since loans now end where abandoned frames do ([N1604](bugs/N1604-call-passes-the-redo.md)). It may be a few percent slower.

A whole cluster on 32 quiet cores then took turns with these changes alone, e0e0c2a3 against cabe519d. All runs were checked.

| Runs 1 / 2 / 3 | Before | After |
|---|---|---|
| `heavy-redo.toml`: 77,000 redone, s | 34.4 / 36.7 / 30.7 | 20.7 / 17.7 / 22.3 |
| Refused, of 400,000 | 197,028 / 196,213 / 198,113 | 117,298 / 96,782 / 124,393 |
| The first receipt after the reorg, ms | 137 / 174 / 92 | **480 / 470 / 423** |
| `three-failures.toml`: 346,000 redone, s | 3.0 / 2.7 / 2.4 | 2.6 / 2.5 / 2.6 |
| Refused | None | 352 / 0 / 0 |

So 9 s of heavy traffic still take twice as long to redo, and all six of those runs refused too slowly.

## Heavy calls

Each went aside, which in strict order ends the frame. The queue took that for a wait and shrank its offers to 32, so two ran at a time.

| Option | Verdict |
|---|---|
| Keep the offers large | Every retry guesses all the light ones again, and frames stay tiny. Kept only for calls of over 100 ms |
| Let a call that was heavy before run within its frame, with helpers | 3.3 and 5.1 s, beside 5.2 to 6.0. Helpers wait for each frame's slowest chunk |
| **The same, in loans of 30 ms that overlap** | Built |

A call stays only within its allowance, so the time budget misses no charge. The engine does not time it, so the new frame repeats the old time. What remains is probably calls whose sender appears just before them, which run again in the turn. That was not counted.

## A rejected record

A worker replays its frame on the plain machine after its turn, and only then writes to the view. Later frames go on meanwhile, on its layer. If the two differ, all of them are void, and the sequencer's checked path decides. So that path stays.

**It cannot reach a calm redo's rate without dropping a check.** The replay takes 42 µs, and recovering signers and fetching every key again about 25, on top of a calm redo's 29.

It also needs no trial, unless a redo was under way at the fence or another builder has held an epoch since. The example has no trials, so that gain is not in the table.

## New sends

One frame of them at a time runs among the loans, with the owed keys withheld. If it would write an owed key it is discarded, the loans go on, and the sequencer runs the next such frame itself. That happened once in a run of 61,000.

I expected more. At 25,000 new sends a second there was no gain: 1.95 and 2.65 s before, and 2.24 and 2.05 after. So many queue that the redo already took turns of up to a second. The sequencer's paths stay for trials, rulings, contended frames and stale slots.

A model tester left one lead, from reading: after a takeover only the open slot's halfway writes are hidden, so a redo that overflows its slot there might show N1604 again.

## Not built: a shorter trial after a takeover

A trial costs roughly 35 µs a suspect, spread evenly over copying, hashing and execution, so 40,960 take over a second. With the builder killed 0.1 s into a redo of 76,000, a cluster on 7 cores needed 3.2 and 3.5 s.

The log's cursor bounds the suspects exactly. A notice of how far the builder has gone does not, since the last one may be lost.

| Option | Why not |
|---|---|
| Trust the last notice unless the stream broke | A crash can reset the connection and drop unsent bytes, and a stalled standby is skipped. That is weaker than today |
| Trust it only after an orderly close. A builder that cannot write one waits until the log has passed its last | Sound, but it covers only a process that dies on a live machine |
| Standbys acknowledge each bound before the builder passes the last | Sound for every fault, but each calm redo then waits for its slowest standby |

Either sound form leaves about 15,000 suspects, and saves under a second in a double fault. A handover still has a trial too.

## What stands in the way of 1.5 s

A calm redo kept 4.0 of the builder's 5 cores busy, at 29 µs each. Workers take 22, of which encoding is 7, and the profile is as flat as that of new transactions. Loading and sending take the other 7. The first frame comes after 0.1 s.

So 400,000 need 1.45 s of 8 cores on loopback. At full size [the network](where-the-time-goes.md) adds up to 20 µs, and new sends' intake takes more than a core, which makes 2.5 to 3 s. Only cheaper frames move that.
