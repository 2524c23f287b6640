# Machine code, and programs for single calls

This follows [the hot pool](hot-pool.md), whose committer reran whole programs. It no longer does.

## Problem

One V2 pool was fast, and little else was. `bots.toml` served 380 of 16,000 arbitrages a second, and a V3 pool 18,600 swaps. There were four causes.

| Cause | How it showed | Answer |
|---|---|---|
| The gas limit sent arbitrage aside | Shorter spans got 8,000 a second | [Measured time](long-transactions.md) |
| One contract got a third of a frame | A third of 10 ms, at 20 µs a swap and a frame each 8 ms, is 20,000 a second | It may use what others leave (`8710a04`) |
| Operations were interpreted | 900 for a V3 swap took 7.9 µs, though four in five are selects, sums, shifts and masks | Machine code (`b75da7e`) |
| Paths multiplied | 60,000 transactions of `bots.toml` made 740 programs, and a third of arbitrages still ran in the machine | Programs for single calls (`b99e6f1`) |

## Measurements

All are from `examples/throughput.rs` on a shared 32-core VM at a load average of 55 to 110, one run each. The same binary varied by
nearly two to one, and the serial engine with it. So the figure here is the serial engine's CPU time over the committer's, in the same run.
"Warm" leaves out learning. The changes were not all measured apart.

| `bots.toml` | Serial, µs | Committer, µs | Ratio |
|---|---|---|---|
| Before, learning included | 163 | 99 | 1.6 |
| Machine code, and one program for each frame (`b99e6f1`), learning included | 178 to 193 | 47 to 68 | 2.6 to 3.8 |
| Calls with few paths taken into their callers; no list of touches; no guessing in vain (`dd4315b`), warm | 148 | 37 to 48 | 3.1 to 4.0 |
| A routine's steps packed together (`c75c8b6`), warm | 125; 168 | 18.5; 31.8 | 6.7; 5.3 |

## Composition

| Option | Verdict |
|---|---|
| More whole programs | The count is the product of the calls' paths, and each one tried starts again. An order book ran *below* serial speed that way (44,600 against 50,400 a second) until the committer stopped trying them (`454cff1`). |
| Programs for calls, inside the machine | Not built. The outer frame and every crossing would still run at the machine's speed, which I put at 37 µs an arbitrage. |
| Compiling bytecode, frame by frame | Not built. An arbitrage is roughly 28,000 instructions, against 2,500 operations once calls are traced through. It would help loops, which programs hardly do. |
| **A tree of fragments for each frame, on a state of the transaction's own** | Built. About 300 fragments cover `bots.toml`. A failed guard goes on in the next fragment, with its registers. |

A function starts with its calls taken in, and is split from them at 24 fragments. Whole programs stay, because only they have slices: a V2
swap costs the committer about 2 µs that way, and several times that in single calls.

For machine code I chose `dynasm` over Cranelift, without building both. Values of 256 bits live in memory either way, a program is one basic block,
and a slice is recompiled on the committer's thread, where Cranelift's time would show. The price is that other processors only interpret.

## Unrelated contracts

[A schedule](scheduling.md) has since replaced this.

A contended target's transactions are guessed in order on one thread, on a copy of their own writes, and the committer only checks them. Four order books then
cost it 3.8 to 5.6 µs a transaction, against 13 for one. The three pools of `bots.toml` share their far pools, so their sequences go stale and are given up.

**This gave a wrong result, for ten minutes of the history** (`6ab2e42` to `783b97f`). The committer compared a guess only with keys that the frame had
written, which is enough for a worker's. A sequence can also see a write by a transaction that is then left out. No test left one out of a
sequence, and the benchmark never does. A verifier rejected the record in the first run on a cluster. Two tests now leave transactions out.

## Keys that follow a counter

Every mint missed the same cold key, and each round of fetching let one through. The waiting transactions now run one after another with missing keys taken
to be absent, four times over, which names the keys of those yet to come too.

## What is left

An arbitrage is about 2,500 operations, 380 effects and 60 keys. At 1 ns, 10 ns and 50 ns each, with 4 µs for its receipt, the floor is 13 µs. It takes about 38 at best, and twice that on a slow machine.
The profile is flat, and its hot instructions are loads: the hot fragments alone are about the size of a core's second-level cache.

| Of the committer's samples, at `dd4315b` | |
|---|---|
| Machine code | 16% |
| Dispatching effects | 12% |
| Finding keys among the frame's cells and in the state | 16% |
| Copying constants, templates and results | 8% |

Next would be shorter encodings, constants read in place, and running arbitrages that share no pool at once.

- **`bots.toml` is not yet all served,** and the V3 rush has shown no gain on a cluster (`docs/execution.md` at `02d2c3d` has the figures). That run had 100,000 a second on one
  slow machine and a rush of only 6 s, which includes learning its paths. I did not find out which of these held the pool back.
- **Tidewater's mix gained nothing measurable.** It costs the calling thread 2.4 µs, where flat drafts promise 0.8. Those were not built. A draft still
  points into its worker's memory, so it cannot cross a network. A sequence's guess is the nearest thing: keys, values seen and values written, checked by value.
- **A lone order book gains less than twice.** Its keys follow the state, so the committer does the hashing (12%) and takes the cache misses (9%).
- **Long loops run in the machine.** `long-calls.toml` needs about 310 µs of CPU a transaction, which is six cores at 20,000 a second.
- The first frame of a slot still redoes V2's swaps in single calls, because their guesses took the oracle's branch.
