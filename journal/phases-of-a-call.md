# Where a contended call's time goes

This follows [unseen workloads in a cluster](unseen-workloads.md), which left two causes unfound.

## Problem

`bots.toml` was refused at 40,000, the futures exchange had refusals for cold reads, and `launchpad` was 7.4 times from its roofline.
Timers in one 8-core builder gave these, in µs of wall time for each included transaction. Each is one 4 s window on a shared 32-core
AMD EPYC at a load average of 50, with 100,000 users.

| | `bots.toml` at 40,000 | `launchpad` at 60,000 |
|---|---|---|
| Served | 38,400 | 43,100 |
| Offers for each one included | 1.26 | 2.58 |
| Starting, with waking helpers | 1.0 | 1.1 |
| The committer guesses, or waits for a guess | 4.8 | 8.3 |
| Committing | 9.8 | 4.2 |
| Postponed reruns | **4.0** | 0 |
| Ending, and counting afterwards | 2.0 | 3.2 |
| The rest of the loop | 3.3 | 5.8 |

- **`bots.toml` was simply at its cap.** The loop was busy for 96% of the time. Of 26 offers left out for each 100 included, 18 met the time limit and only 4 were throttled.
- **Every `launchpad` call missed its keys once,** since scouts knew only whole programs.
- **The exchange's keepers starved.** A keeper fills up to six queued orders, and reads `positions[trader][market]` for each. Keepers can take
  more orders than come, so a third must end on an empty queue. But new orders come before them in every frame, each with a cold key. Lookahead
  cannot name the key of an order that has yet to arrive. A test of that shape gets its keeper through in none of 12 frames.

## What each change gained

These are from `examples/throughput --cold-keys --warm --frame 400 --users 20000`, on 8 threads of that machine at a load average of 35 to 70.
Every batch was checked against serial execution. One binary ran with each change switched off and on in turn. Rates are the engine's alone,
in thousands a second, without a builder's loop or its scouts.

| Change | Workload | Before | After |
|---|---|---|---|
| Helpers rerun postponed reverts while the committer goes on | `bots.toml`, nine passes in three runs | 36 (25 to 45) | 56 (29 to 67) |
| | µs for reruns after the last commit | 3.9 to 8.2 | 1.1 to 2.4 |
| Scouts rehearse uncovered calls in the machine | `launchpad`, four passes in two runs | 37 to 48 | 66 to 85 |
| | Misses for each transaction | 1.00 | 0.01 |
| Scouts name counterparties' entries in nested mappings | The exchange's second phase, one pass: misses in 40,000 | 2,942 | 694 |
| | Keys read ahead | 47,493 | 3,362 |
| | Rate | 36 | 35 |

- **Reruns.** The committer hands on the values written since the last postponed turn, and each helper keeps its own table of them. That replaces
  the undo log and its sort. The switched-off runs also spent 1.5 µs more on ending than the builder above did, so this overstates the gain.
- **Rehearsals** cost the decoding threads one run in the machine, which a worker no longer makes. They get at most 0.5 ms for 16 transactions.
  A target stays rehearsed even if that does not end its misses. They were also off in the exchange's "before".
- **Signposts** are compared with the state 256 at a time, once a slot, where all were forgotten every 600 s. That was tested, not timed.

## In a cluster, little of that showed

These came after the changes were kept. One builder had 8 cores of a quiet 32-core machine, with 100,000 users and no LTO. Each figure is
one 4 s window, in thousands a second. "On" includes the chunk sizing that was reverted. Only the runs at 40,000 were checked.

| Offered | Off | On | |
|---|---|---|---|
| `bots.toml`, 60 | 50.4, 51.8 | 53.4, 52.1 | 50.8 without chunk sizing, which is the code that was kept |
| `bots.toml`, 40 | 37.6 | 39.7 | Over the whole 9 s from cold, 36.2 and **35.7**. No violations. |
| `launchpad`, 100 | 75.5 | **71.4** | Misses went from 1.02 to 0.01, but 35% ran on the committer, against 1% |
| `order-book`, 100 | 66.3 | 69.0 | |
| The V3 rush, 100 | | 82.5 | |
| The exchange, 40 | 39.3 | Not run | Off: 6,381 refusals for cold reads, and 8 slow refusals |

- **Early reruns moved the cap by less than the noise.** Reruns after the last commit fell from 2.4 to 1.0 µs and ending from 1.3 to 0.8, but
  committing rose from 8.6 to 9.5. At 40,000, where calls are small, the engine's time fell from 23.4 to 19.2 µs. Of that, 3.3 was less
  guessing by the committer, so reverting the chunk sizing was probably wrong.
- **Rehearsals did not raise `launchpad`'s rate.** They saved 3.9 µs of guessing, counting and loop, and committing rose by 4.8, since forecasts
  were off for a third of the offers. Why was not found. Calls that met the time limit may have counted against them.
- On the exchange, reruns that ended in a miss took the committer 4.4 of its 12.5 µs before the fix.

## Rooflines

The roofline is a million over the committing time plus 1.5 µs, as before. Cluster rates that are not above are from the earlier entry.
Rates are in thousands a second.

| Workload | Aim | Committing, µs | Roofline | In a cluster | Ratio |
|---|---|---|---|---|---|
| `bots.toml`, with reverts postponed | 40; 50 flat out | 8.0-10.8 | 81-105 | 50.8 | 1.6-2.1 |
| Ranked play | 90 | 4.1-4.4 | 174 | 98.6; 57 on a rented VM | met; 3.1 |
| Loot | 90 | 0.7-1.2 | 400 | 98.7; 80 | met; 5.0 |
| The dragon | 90 | 5.0-5.7 | 146 | 88.6; 60 | 1.6; 2.4 |
| The V3 rush | 100 | 3.8-4.2 | 182 | 82.5 | 2.2 |
| `order-book` | 100 | 5.5-5.7 | 141 | 69.0 | 2.0 |
| `four-books` | 100 | 5.4-5.5 | 144 | 73.9 | 1.9 |
| `launchpad` | 100 | 1.7-1.9 | 300 | 71.4 | 4.2 |

Only the first row's committing was timed again. The other files of `workloads/real` met their aims. **No miss is shown to be within 1.5 times.**

**From cold, `bots.toml` still falls behind.** Both learners are busy for about a second. Meanwhile 6,000 guesses run in the machine, and the
engine loses 0.5 to 0.9 s against a warm one. A backlog of 0.3 s counts as overload.

## What gained nothing

| Tried | Result |
|---|---|
| "engine: size chunks and wake helpers by the time that guesses take", reverted | The committer guessed for 2.2 µs instead of 3.6, but the rate was 54 (44 to 63) against 56. |
| A queue of 8 lessons instead of 64, so that common paths come first | 43 guesses in the machine for each 100 transactions from cold, against 39 |
| Programs for every function from the start, with no inlining | 36 against 39, and committing took twice as long once warm |

| Not built | Why |
|---|---|
| Postponing reverts of senders with several transactions in a call | They are only 3% of `bots.toml`. |
| Creation in programs | 99% of `launchpad` stood on forecasts. It would help whenever they stop, as they later did. |

Wrong guesses: that putting lookahead off caused the exchange's refusals, and that throttling or hot senders held `bots.toml` below its cap.

## Removed

Early reruns (`26efff80`) and scouts' rehearsals (`ab756d34`) were later reverted. No checked comparison in a cluster showed a gain, and rehearsals ran users' code on the decoding threads.
