# A faster plain machine that owes nothing to the engine

## The problem

The interpreter's loop was 14.7 of a verifier's 82 µs a transaction on `tidewater.toml`, and about half of chain 7's replay. That chain's
verdict is the last to come. Verifiers may not run the engine's programs, because one bug in its tracer would then pass both sides.

## Options

| Option | Verdict |
|---|---|
| revm's instructions in our own loop, with the usual successors tried first | What we had. Choosing among opcodes was most of its time. |
| Decoded instructions, with a few pairs fused and gas by basic block | Not built. Most instructions only push, copy, swap or pop, and each would still be a choice. |
| **Blocks of register operations, translated from the code alone** | **Taken** (63756ad). |
| The same, recorded from a run, so that a block follows the branches really taken | Not built. A block would depend on what the thread ran before, so a bug could not be reproduced from one record, and a test that runs once would never reach it. |
| Native code, by revmc | Not built. It needs LLVM, and targets an older revm. |

A block follows constant jumps, and goes on after a branch unless only a revert follows. Words stay in registers until an exit. Sixteen arithmetic
instructions, and loads and stores within present memory, are ours. Storage, the environment and growing memory are still revm's.

My first plan was to pay a block's gas on entry. But a frame that is about to run out would then halt before an SLOAD that it should have made, and reads
are part of a record. So gas is paid late: before each instruction that can be seen from outside, and at the exit.

Code that leaves every new block at once could make translation dear. So a machine translates 65,536 instructions in a burst, and then one for each step
that it runs. Its blocks take at most 16 MiB.

## What it gives

CPU in µs a transaction, on a shared Zen 5 VM with a load average of 20 to 90. One run each.

| | Before | After |
|---|---|---|
| The `replay` example's replay stage: chain 7 | 51.4 | 30.5 |
| The same: the other 63 chains | 22.6 | 18.0 |
| The loop, with the instructions that it leaves to revm, in a running verifier's profile | 14.7 | 4.4 |

The last row's second run was cheaper in every item that did not change, by about a quarter, so 6 is the fairer figure. What is left of replay is flat:
looking up keys, the journal, allocation.

**It made one thing slower.** Init code runs once, and a factory of clones took 16 µs against stock revm's 8.5, a quarter of it in translation. Init code now takes
500 single steps first (be74235).

## How it is checked

| Check | Result |
|---|---|
| 10,000 random programs on each run of the tests, with five amounts of gas, in blocks and in single steps | The same status, reason for halting, gas, output, reads and writes |
| Ethereum's state tests | All 6,108 pass. A block is translated when first reached, so they run on blocks. |
| `flotilla check`, which replays on stock revm | No difference in 1.1 million transactions |
