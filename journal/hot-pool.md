# The hot pool

## Problem

A fifth of Tidewater's traffic swaps on one pool, and results must equal serial execution to the byte. Serially, the machine does
about 27,000 transactions a second of the mix, and 17,000 Uniswap V2 swaps.

An earlier spike (its figures, not rerun) traced every transaction and redid only the operations that depend on the pool. That gave
91,000 V2 swaps a second on 8 cores, limited by tracing at 1.4 times a plain run, and nothing for V3, where 97% of guards failed.
It also ran pevm and grevm on one pool, and found them at 0.8 and 0.5 times serial.

## Designs built

Measured with `examples/throughput.rs` on 8 cores of an idle VM, 1,024 transactions a call, one run each, at commit 7997027.
The first three rows used 200,000 users and 100,000 transactions; the last, 2 million users and 200,000 to 1,000,000.

| tx/s | Mix | One V2 pool | One V3 pool | ERC-20 |
|---|---|---|---|---|
| Serial | 22,900 | 15,200 | 12,100 | 125,000 |
| A. Speculate in the machine, rerun what is stale (`--no-programs`) | 27,700 | 14,200 | 11,100 | 324,000 |
| B. Reusable traces, every branch guarded (`--no-merging`) | not run | 160,000 | 14,700 | not run |
| C. Reusable traces with merged branches | 226,000 | 168,000 | 38,100 | 430,000 |

C is the default. All three arrived in commit ae95926, and A and B can still be run by those flags. A also remains as the
fallback for whatever has no program.

- **A** fails as the spike predicted. 40% of the mix and all of a pool's swaps are stale, and are run twice.
- **B** makes calldata, sender, chain, addresses and gas symbolic, so nobody traces in the steady state (with C, 3 programs served 400,000
  V2 swaps, and 89 served a million transactions of the mix on 64 chains). On V3, B hit the cap of 512 programs, since every bit of
  the tick is a branch, and 30% of swaps still needed the machine.
- **C** follows both arms of a branch for up to 48 stack-only instructions, and if they meet, selects between their stacks and their
  gas. V3 then needs about 30 programs. A third of its swaps take another path than the worker guessed, and the committer runs
  those in full, which is why V3 gains 3 times and V2 15.

Not built: compiling hot bytecode, and tracing on the gateways.

After that, receipts were built while the committer goes on, and the committer prefetches each chunk. The benchmark changed in the
same commit (38e42f5): the engines used to alternate frame by frame, and now each has its own pass. So the step to the figures of
that commit on an idle machine (248,000, 252,000, 40,000 and 616,000) is partly one of method, and I did not separate the two.

## Choices inside C

- **A tracer of its own, not a hook in the machine.** Merging needs to run an arm that was not taken, and chains must be symbolic,
  or a payment across 5 of 64 chains would have a program for each set. So the crossing rules are stated twice. To contain that,
  each program must reproduce the machine's result for its own transaction before use, and the tests fail on any that does not.
  That check covers one input. The guards, the differential tests and the verifiers cover the rest.
- **Bytes remember their source.** Masks, shifts and Solidity's copy loops then vanish. A first pass finds the calldata that acts
  as offsets, and a second treats it as constant. A V2 swap of about 4,400 instructions becomes 252 operations, 143 in the slice.
- **Gas is computed, not guarded.** The spike guarded SSTORE's zero and equality cases. Here they are operations, so a first-time
  recipient or an unopened proxy takes the same path as any other.
- **Whole programs, linked by their failed guards,** instead of one tree. Each is optimised alone and checks everything itself, so
  the links cannot affect a result. The price is a restart at each hop, which a cache of hashes softens.

## What went wrong

- **Merging everything.** `a && b` merged into selects that were guarded at once. Leaving those alone, fusing comparisons into guards
  and recognising overflow checks took a V2 swap from 344 operations to 252.
- **Proxies opened only in the machine.** I took that for rare. With 64 chains there are thousands, and 2% of a 400,000-transaction
  run went to the serial machine. Opening is now a conditional write.
- **Routing by all of the calldata's fixed bytes.** On a cluster, 4.6% of transactions ran serially and programs never stopped
  coming (500 against the benchmark's 78). Two layouts of `run` had one length, and when the rarer was learned first, its mask lay
  over the other's amounts, so every amount was a new route. It depended on arrival order, and the benchmark never showed it. Routing
  now uses the first differing byte. A test from an empty cache learned 1,087 programs before the fix; the cluster was not rerun.
- **One deadline for workers and committer.** In strict order, slow guesses used up the call, the first stale one got no room, and
  the rest were thrown away, so a redo ran at about 100 a second. Begun work may now finish.
- **Blaming wide arithmetic.** V3's programs ran at about 10 ns an operation on a busy machine. Rewriting the cheap operations on
  128-bit halves left the committer's redo at 7.9 µs against 7.8, and took whole runs from 26 to 22 µs. A bare dispatch loop here costs
  2.3 ns an operation up to 1,000 operations and 7.4 ns at 4,000, so the branch predictor may be the limit. Native code is the next thing to try.

## Isolation, on a cluster

One 32-core VM with every role, Uniswap's bytecode, commit 7997027, one run each.

| Workload | The storm | Everyone else |
|---|---|---|
| `gas-cap.toml`, 20 s | Ten 16M-gas transactions a second, all served | 10,000 a second, p99 61 ms, none refused |
| `tangle.toml` | 2,500 a second offered, 76% refused | Kept 99% of their rate; p99 98 and 103 ms by class; 1,117 (0.4%) refused |
| `stampede.toml` at 0.35 for 30 s | 21,000 V3 swaps a second offered, 0.7% refused | Kept their rate; p99 136-139 ms; 1 refused |

So the 100 ms aim is met only for the gas cap. The stampede ran at 28,000 a second, about the limit of that machine for any traffic,
and the pool was not offered twice what it can take. The payments refused under `tangle` are probably those whose own sender had a
throttled transaction ahead of them. Their number fits that, but I did not check it.

## Where the time goes

On the mix the engine uses about 20 µs of CPU a transaction (sampled on a busy machine): 4.3 in state lookups, 2 in programs, 1 in
hashing, and most of the rest in copying, allocation and waking threads. In a builder at 25,000 a second it took 22 µs of wall
time for each included transaction, with 1.8 offers for each. Of its threads' samples, 14% were view lookups and 17% the scheduler.
That was before the routing fix above.

## Second round: CPU time, and finding keys early

In a builder the engine shares 8 cores with everything else, and its calls are 100 to 600 transactions. So the aim changed from
peak rate to CPU time a transaction, and to the wall time of the calling thread. Everything below was measured on a VM with a load
average of 25 to 70, which has no instruction counter. The same binary varied by 20% in CPU time and by half in rate, so only
profiles and side-by-side runs mean much. The engine and the machine were built as one codegen unit each, without LTO.

| Side by side: the mix, 2 million users, 1,024 a call, three passes | Before (`71e0f90`) | After (`46c72c5`) |
|---|---|---|
| Parallel, tx/s | 153,000-185,000 | 222,000-269,000 |
| Parallel, CPU µs | 18.3-21.7 | 16.1-17.4 |
| Serial, CPU µs | 40.2 | 30.7 |

The benchmark's own state gained a prefetch and a cheaper hash between the two, as the builder's view did. I had promised to halve
the CPU time, and one pair of runs at different times showed 24 and 16 µs. Side by side the gain is about a sixth.

### Scouts

The builder offered 1.67 transactions for each one included, because it found cold keys by executing.

| Option | Verdict |
|---|---|
| Run whole programs on the view, from other threads | Not built. The view has one writer and no lock, and a run costs what the engine's does. |
| Predict on gateways | Not built. They would need the programs sent to them, and they are the first role to run out of CPU. |
| Run only the key-making part of each program, with a few copied values | Built. 1.07 offers a transaction in the builder's benchmark, for 3 µs. |
| The same, keeping only guards at which another path forks, and with stand-ins (`f164fe3`) | The default. 2 µs, and none of 9,947 new keys missed in the test. |

**Wrong guess:** that a branch which depends on reserves cannot change the keys. A V2 router decides which token to pay out by
whether an *amount* is zero, so the first scout missed one key in one direction of every swap. My test allowed 10% of misses and
passed. In the builder those 5% of transactions were the p99. Such branches are now followed with the traced transaction's values
standing in. Following both arms would also work, at up to three times the cost on swaps.

### Threads

| Design | Result |
|---|---|
| A rayon job for each three chunks' receipts, on whichever thread is free | 14% of samples were the scheduler, mostly rayon's idle threads yielding. |
| The caller commits. A helper is one job: it guesses, sleeps until the commit ends, and builds its own chunks' receipts (`a1ebcda`) | The default. The scheduler fell to about 3%. |
| Helpers leave instead of sleeping, and are called in again (`49f71f8`, reverted by the next commit) | About 2 µs more CPU. I expected it to win on crowded cores, where a sleeper may be slow to wake. With six busy loops on its 8 cores, I could not tell the two apart. |

At 12,000 tx/s in a cluster, calls were about 100 transactions, and switching threads cost the helpers 5 µs a transaction. A thread
is now woken for each millisecond of guessing. rayon still yields 32 times before it sleeps. A pool of our own would avoid that,
but lending it the state needs `unsafe`.

A call that ran out of time used to leave out every stale guess that needed more than a short slice. If it was late only because a thread had
lost its core, that threw finished work away and put the builder further behind. Since `cf19d1f` it finishes the programs that it has run,
until all contracts together have used one share, so a storm cannot stretch a frame by more than that. A test shows the behaviour. Its
effect on a cluster was not measured apart.

### The committer

It read about 43 cache lines of each transaction, all written by another core. Now workers draft the writes, and the committer's
cells point into the workers' buffers (`c9890d6`). If the call has written none of a transaction's keys, it reads their hashes and
compares only those that it has seen. By profile its own work fell from about 2.1 to 1.4 µs. Total CPU time did not fall, because
the sort now takes those misses, in parallel. At 590 a call the median call was about a tenth shorter.

Trusting a 64-bit hash would spare it the remaining comparisons. That would be wrong once in 10^12 calls or so, and I kept it exact.

Sharing out one large chain's sort (`46c72c5`) removes a serial tail that the profile shows on one-chain traffic. Its gain was
within the noise.

### State lookups

They were the largest single cost, 3.4-4.5 µs, nearly all of it waiting for memory. A program now works out first every key that
needs no state, and gives them to `StateReader::prefetch` together. In the builder's benchmark lookups were then about 2 µs.

### The plain machine

A Uniswap V2 swap, as a share of stock revm's time in the same run of `examples/costs.rs`:

| Change | Share |
|---|---|
| revm's common instructions compiled into our own `match`; remembered hashes; keys hashed as integers | 0.82 |
| And the usual successors (PUSH2, JUMPI, JUMPDEST and so on) tried before the `match` | 0.74 |

**Wrong guess:** that the calls through revm's table were the cost. Inlining them took interpretation only from about 15 to 14 µs a
transaction of the mix. The cost is the mispredicted jump, whoever makes it. Decoding basic blocks ahead of time might halve it,
and it is a fifth of a verifier's time. I did not build that: verifiers are the check on the engine, and they would then run
instructions of our own making too.

### What is left

Of the mix's 16 µs: lookups 2-3, programs 2.5, hashing 1.2 (and again in the scout), allocating and filling receipts 2, sorting
0.6, the committer 1.4. No one item is large. On V3 the committer is still the limit, at 19 µs, with a third of swaps rerun.

On an empty cache the first swap waited 0.6-1.1 s. By reading, that is about a dozen fetches in a row: an account, its code and its
slots, for each contract that it calls. Fetching code together with its account should remove about a third of them.
