# Scheduling by real conflicts

This follows [programs for single calls](single-calls.md), which left every arbitrage to the committer.

## Problem

`bots.toml` cost the committer 20 to 39 µs a transaction, and a cluster served 33,000 of 40,000. ERC-4337 bundles ran below serial speed.

**The roofline.** I looked for the arithmetic that depends on contended values, and found a better question: which *transactions* do others wait for?
70% of arbitrages revert, and so write only their sender's account. The writers are 12% of the traffic in arbitrage, 10% in V3 swaps and 5% in V2 swaps,
on three pools that meet only at far ones. At about 50 µs an arbitrage, I put the longest chain at 4 to 5 µs a transaction. Running everything
twice is about 55 µs of CPU, or 7 µs on eight cores. That is the bound, and the engine is within a quarter of it.

## Options

| Option | Verdict |
|---|---|
| Slices of programs for single calls | Not built. Machine code is only 11% of the committer's samples, but an arbitrage's direction follows the prices, so its keys and logs change too. All arbitrage would stay serial. |
| Move what reverts to the front of the frame, where its guess is right | Not built. It is the cheapest, but a swap could then fail on a price that those sent before it would have changed. |
| A thread for each contended target | It was there, and `268b7a3` removed it. The pools share far pools, so it went stale. |
| Block-STM | Not built. It finds conflicts by failing, and it ran at 0.5 to 0.8 times serial on [one pool](hot-pool.md). |
| **Run once to see the keys, and again when the writers of those keys are done** | Built. The results are still guesses, checked by value, so a wrong schedule costs only time. |

## Measurements

The engine alone on 8 cores of a quiet 32-core AMD EPYC VM, `examples/throughput` with `--passes 3 --warm`, the second and third passes. One run each, with fresh seeds.
"After" is `cff8d63` with the change of `96d8800`. It also has flat drafts and a faster plain machine, which were built at the same time.

| tx/s | Before (`ad1b0c3`) | After | Never scheduled | Always scheduled |
|---|---|---|---|---|
| `bots.toml --frame 400` | 46,400; 49,000 | 103,500; 115,400 | 52,600; 50,000 | 96,500; 107,300 |
| One V3 pool | 61,000; 88,100 | 108,800; 111,000 | | 45,000; 56,600 |
| `order-book` | 93,400; 91,800 | 98,300; 101,500 | 78,500; 101,000 | 73,400; 69,200 |
| `four-books` | 195,500; 187,900 | 103,200; 155,800 | | 134,600; 137,700 |
| `bundles` | 3,800; 3,900 | 30,400; 29,600 | | |
| `launchpad` | 88,200; 86,400 | 93,600; 115,400 | | |

So the schedule is nearly all of the gain on `bots.toml`. It halves a lone V3 pool, whose slices it does not use, so each call's way is chosen by timing both.
**It made four books slower** than their threads did. A scheduled run takes about 14 µs where the committer's takes 8, probably in lines that other cores wrote.

## What went wrong

- **Lists of touches** (`268b7a3`). The first schedule was slower than none. Each run cloned its contracts' code, and eight threads fought over the reference counts. A run
  now leaves a flat trail (`fe7751e`).
- **Calling a target erratic for its surprises.** An order book's keys follow its state, so its transactions must simply run in order. But an arbitrage that changes direction
  also writes a key that its first run never read. A target is now erratic only if its guesses prove stale too.
- **Blaming delegations for the bundles.** Giving programs to EIP-7702 accounts gained little. The cache of precompile results kept 3% of its room for new entries, and dropped
  each before the committer came to it (`cff8d63`).
- **Giving up after three slow calls.** With that rule a cluster on the quiet machine served 31,300 of 40,000, no more than before. On a crowded one the builder's counters
  showed why it might: each try ended within a few calls, and each rest was twice the last. A stint is now judged by its whole time, and calls that are still learning count for little.
  **That was not the cause, or not the only one:** at `6e091e0` the cluster served 32,700.
- **Averaging the time to beat** (`24fa1a1`). Calls that were still learning set it, so a V4 pool stayed scheduled at half its speed. Since `6e091e0` two ordinary calls are timed afresh after each stint.
  The later passes then gave 87,200 and 100,500 for `bots.toml`, 99,000 and 84,500 for V3, 118,800 and 99,700 for V4, 154,800 and 159,200 for four books, and 85,100 and 95,300 for one.
  The manual's rows for `bots.toml` and V3 in the engine, and for `bots.toml` on a cluster, are from that run. Its others are from the first.

## Machine code

Constants became immediates, offsets shrank to a byte, and variable shifts, division by one limb and SSTORE's costs got code of their own. On V3, calls out to wide arithmetic fell
from 20% of the committer's samples to about 6%. Its gain in time was not measured apart. Allocating processor registers might save 1 µs more of a swap, and was not built.

## The floor

Three kinds of waste can reach the committer, and each is now counted and then avoided: guesses that go stale, programs that give up half way, and a schedule that is slower.
Two contracts were written afterwards to try that. The stableswap pool needed nothing. The clone factory, which no program covers, runs at 0.7 to 0.8 times our own serial engine and
0.55 to 0.7 times stock revm, and the mint at 0.9 times revm. So **the floor does not hold for the cheapest contended transactions.** Stock revm does less: it lists no reads, sorts no changes and has only the
keys in use in its map. But a builder must do those things, and the gap is 0.5 to 4 µs a transaction. [Forecasts](forecasts.md) came next.

## In a running builder

A log line for each call, and switches in the environment, showed why a cluster had gained nothing. Neither was kept. All runs were on one set of 13 shared VMs with an 8-core builder,
at 40,000 tx/s from cold, and none was checked. Each row is one run. The hosts' speed moved by more than most of these differences: the median upload to the log took from 7 to 20 ms.

| Build | Seconds | Served, tx/s | Scheduled | Upload, ms |
|---|---|---|---|---|
| Before | 20 | 30,600 | About a tenth | 8.5 |
| Outlines of traces (`1a4e3e7`) | 20 | 28,200 | 5% | 12-20 |
| And interleaved lines, with a more patient choice (`bf8b999`) | 30 | 32,800, and 36,400 in the last 10 s | 24% | 9-11 |
| And no throttled bystanders (`57c4a82`) | 30 | 27,100 | 4% | 19 |

With every frame scheduled after the first two seconds, and a library that never filled, in tx/s from then on:

| Order of the offer | Other changes | Served |
|---|---|---|
| All lines interleaved in proportion | | 37,700-39,500 |
| The common line first, the rest interleaved | Five threads | 29,700-36,500 |
| The same | Idle threads yield for 1 ms before they sleep, and a tenth of the frame is spare | 27,800-32,100 |
| The common line first, the rest partly interleaved | Writers, then first runs, then those that revert, with yielding or with frames of 20 ms | 29,000-37,000 |

- **The library emptied itself every five to seven seconds.** It counted about 600 KB for each fragment, mostly for the whole trace that the learner kept, and arbitrage needs over 400.
  Each restart cost a third of that second's work, and relearning took a core. The engine's benchmark was too short to show it. An outline takes 117 KB, and 20 s then had no restart.
- **Line after line, a schedule was hardly faster than none,** at 21 to 26 µs a transaction against 23 to 25. Interleaved it took 20 to 21, with more gas in each.
- **A schedule throttled any costly transaction in a frame's last quarter.** With interleaved lines, 1 to 2% of cross-chain payments were then refused. After `57c4a82` one was in the last 20 s,
  but that run scheduled little.
- **Wrong guesses.** Cold keys matter only in the first second. Verifiers were at most a slot behind. In unscheduled frames the committer was busy for most of the limit, and
  far more was left out for want of time than by `Shares`.

The rented runs could not rule out a loss, so the builds before and after these fixes took turns on one quiet 32-core machine (`flotilla bench workloads/bots.toml --seconds 15`).
The later one also has forecasts and the sweep for the first deadline.

| | `c56859b` | `57c4a82` |
|---|---|---|
| Final tx/s | 32,285; 34,379; 34,335 | 35,467; 35,611; 35,426 |
| Bystanders' worst p99, ms | 370; 90; 99 | 85; 81; 83 |
| Slowest outcome, ms | 1,049; 967; 852 | 673; 713; 714 |
| `slow-outcome`; `slow-refusal` | 20, 0, 0; 1, 0, 1 | None; 2, 1, 1 |

## What is left

- **`bots.toml` is still not served in full.** Unscheduled, the committer needs about 50 µs for each of 22,000 contended transactions a second. So frames must be scheduled, and the choice
  still gives that up. A try starts in a backlog, where first runs are wasted on what is then throttled, and two bad calls end it. Longer tries are the next thing to measure.
- **A scheduled frame uses about 3.5 of 8 cores.** Its longest chain is 2.6 ms of 6.5. First runs go on the board in order, and one frame stood still for 4.6 ms, probably behind a thread that had lost its core.
- **A cold start still refuses half of its first second,** and on rented machines the slowest outcomes take 1.0 to 1.1 s.
- **The V3 pool on a cluster** got about 34,000 a second at `bf8b999`, with every refusal for execution or an earlier nonce. Its frames were not examined.
- **Four books get 1.5 times one,** not 3. Sorting the changes and joining the receipts take about a quarter of each call, after the last transaction.
- A lone order book gets 1.7 times stock revm. Its committer's samples are flat: 13% hashing, 13% looking keys up, 13% programs.
