# Unseen workloads in a cluster

This follows [joins, sums and postponed reverts](any-contract.md).

## Problem

Two workloads by an author who had not read the engine had never been timed: a futures exchange, and a marketplace's flash sale.
In a cluster they got 33,000 and 39,000 tx/s. The builder used about three of its eight cores, and one thread was full.

Timers on each phase of a call showed that committing was often only a third of that thread's time. The rest was mostly about cold keys:
looking ahead, running the machine again to explain a miss, and trying for convoys. The end of a call took 1.4 to 3.8 µs a transaction.

## In a cluster

One builder on 8 cores of a 32-core AMD EPYC, 100,000 users. Each cell is 4 s of one 9 s run, **not checked**, in thousands a second.
The host disturbed the first two columns' runs, by up to 133 s of waiting for a core in a minute, and not the third's. The third also
has the builder's other changes of that day. So only large differences mean anything, and none is one change's alone.

| Offered | `734448e3` | Whole routines, packed sums | Everything |
|---|---|---|---|
| The exchange, 70, 70 and 80 | 32.9 | 31.8 | 47.7 |
| The flash sale, likewise | 39.0 | 44.9 | 59.6 |
| `bots.toml`, 60 | 40.8 | 42.0 | 49.8 |
| Ranked play, 100 | 46.4 | 55.7 | 98.6 |
| Loot | | | 98.7 |
| The dragon | 75.1 | 93.0 | 88.6 |
| The V3 rush | | | 82.5 |
| `order-book` | 32.3 | 41.9 | 56.2 |
| `four-books` | | | 73.9 |
| `mint` | 52.4 | 50.4 | 99.5 |
| `v4` | 59.6 | **48.1** | 74.9 |
| `lending` | 54.4 | 97.8 | |
| `stable-pool` | 96.2 | 97.0 | |
| `vault` | | | 99.9 |
| `launchpad` | 27.1 | 35.1 | 40.6 |
| `bundles`, 40 | 5.2 | 7.2 | |

Two runs at 40,000 were checked, from a cold start. `bots.toml` served 35,100 over its 9 s and 37,600 once warm, with no violation.
The exchange's second phase served 38,600. It had no wrong answer, but eight slow refusals, and 5,700 refusals for cold reads.

## What each change gained

| Change | Why | Alone |
|---|---|---|
| A routine is one function, which calls a handler compiled for each kind of effect. Memory is machine code. A trace does not load a word twice. | Each effect cost three indirect branches, and each word of memory a template. | Not measured apart. With the next two rows, the engine's time fell by 17 to 27% on the exchange, the sale, ranked play, the dragon and the order book, by 4% on `bots.toml`, and not on `mint` or `v4`. |
| Division by up to two limbs, in the plain machine too | It was 29% of the dragon's samples. | See above. It left that profile's top lines. |
| Sums in packed fields | Balances and totals often share a slot. | Guesses that stood by a sum: from 0.1% to 1.4% of the sale, and from 2.8% to 4.6% of the exchange. |
| The engine follows counters, from the hashes that it has just made | The builder ran the machine to explain each miss, and fetched only after a crowd had missed. | Misses for each `mint` in a cluster: 0.21 to 0.00. For the order book: 0.07 to 0.01. |
| Scouts name the entries of counterparties | A duel scores against whoever is waiting, so its missed key was stale by its next turn. | Misses in ranked play, `--cold-keys`: 0.31 to 0.035. In a cluster, refusals for cold reads went from 15% to none. |
| Receipts and lookahead overlap with committing, and one thread sorts a chain | Sharing a sort took four rounds of waking threads. | The end of a call: 3.8 to 1.4 µs on the exchange, 3.5 to 1.4 on `v4`, 3.0 to 1.6 on the order book. |
| Workers still guess for a contract in a convoy | Unguessed, 97% of `lending` ran on the committer. | Not measured. |
| Sums make nobody wait in a schedule; `BLOCKHASH` and `EXTCODEHASH` in programs | | Tested, not timed. |

## Rooflines

The measured serial work is the committer's time in `examples/throughput --warm --frame 600`, on the same machine, with every batch checked.
A builder must also choose the offer and give the writes to its view between calls, which took 1.1 to 1.8 µs. The roofline adds 1.5 µs for that.

| Missed | Committing, µs | Roofline | In a cluster | Ratio | Stock revm |
|---|---|---|---|---|---|
| `bots.toml`, with nothing postponed | 13.7-14.4 | 64 | 49.8 | 1.3 | |
| The dragon | 5.0-5.7 | 146 | 88.6 of 100 | 1.6 | |
| The V3 rush | 3.8-4.2 | 182 | 82.5 of 100 | 2.2 | |
| `order-book` | 5.5-5.7 | 141 | 56.2 | 2.5 | 53 |
| `four-books` | 5.4-5.5 | 144 | 73.9 | 1.9 | 61 |
| `launchpad` | 1.7-1.9 | 300 | 40.6 | 7.4 | 170 |

**So only `bots.toml` is within 1.5 times.** Two things make up most of the gap.

- Committing takes 1.3 to 1.7 times as long in a builder as in the benchmark, and its profile is flat. I take that to be memory that other
  cores have written, and cores shared with the network's threads, but did not prove it.
- The committer's thread spends 2 to 5 µs on other things: guessing while no chunk is ready, waking helpers, sorting, and counting afterwards.

`launchpad` lost its forecasts in the cluster, so 98% ran in the machine on the committer. A sender's later transactions were forecast to move
the counter even while its first waited for a key. That is the likely cause, and is fixed, but has not been timed. Nor has ending a small call
without waking its helpers.

The floor holds on the rest. In the cluster, with cold keys, the order book cost the committer 9.3 µs and ranked play 6.2. Warm serial execution takes 14.3 and 9.8.

## Not built

| Option | Why |
|---|---|
| Hops between whole programs | Only 6 to 10% of the V3 rush is rerun, and a rerun now takes its hashes from the spoiled draft. |
| Machine code in the plain machine | Its loop is under a third of its samples, and it is what checks the engine. |
| Creation in programs | `launchpad` needs none while its forecasts hold. |
| Deleting a tier | `four-books` ran 99% on the schedule, `mint` 97% on forecasts, and `bots.toml` postponed a fifth. |

## What went wrong

- **Two causes were not found.** On `bots.toml` at 40,000, 29% of offers are left out although a call averages only 6.7 ms. And the exchange's refusals for cold reads are new since the second column, so lookahead that is put off may cause them.
- **Putting lookahead off to the next call raised ranked play's misses** from 0.18 to 0.31, until scouts named counterparties.
- A table of numbered items looked like a fast counter, and ten keys were read ahead for each transaction. One write now counts for at most three steps, which gave one key.
- A handler's closure was called through a second reference, so it was not inlined and every kind shared one body.
- `perf report --comm --sort sym` credits one thread with other threads' samples of a symbol.
