# The judge

## The problem

Builder, gateways and verifiers all run one combined machine, so a bug in it makes them agree on a wrong answer. The
promises need a judge that cannot share such a bug. It also has to run on the same history as the speed figure, which means
millions of transactions over tens of millions of keys; correctness shown on a smaller run says little.

Figures here were measured with the dev profile on a shared 32-core VM whose load average was 80 to 100, unless they are
marked as estimates. CPU times on it ran from 1.1 to 4.7 times the same roles' times on a quiet machine.

## A second crossing

I wrote the crossing from the "Exact rules" of `docs/contracts.md`, without reading the machine's source.

| Option | Verdict |
|---|---|
| Use the machine, and judge only scheduling and caches | Misses the bugs that matter most. |
| One revm that swaps its journal at each crossing, as the first spike did | Close to what I expected the nodes to do, so likely to share their mistakes. |
| Copy all state at each call | Plainly right, and far too slow. |
| **One stock revm for each chain, calls nested on the Rust stack** | Chosen. |

Only the last was built. Each frame checkpoints the other declared chains and restores them if it fails. The nodes turned out
to use their own `Host` with one undo log and none of revm's handler or journal, so the two share only the interpreter and
precompiles. That makes the judge a check of their fee, EIP-7702, CREATE and SELFDESTRUCT code too.

I expected a handful of disagreements over gas. There were none, on 5,000 random four-chain networks of up to 120 transactions
each. Agreement that easy is suspect, so the test lists 29 rules (each kind and outcome of call, each error text, refunds,
undone calls, large data) and fails unless the programs reach them all; five networks miss three. The credit goes to writing
the rules down to the tick before anyone wrote a second copy. The depth limit is not reached: under the 63/64 rule, 2^24 gas
runs out long before depth 1,024.

## State and roots

A hash map of genesis plus a separate trie would cost about 200 bytes a key (an estimate), or 12 GB at 60M keys before any
history. Instead each chain's genesis is one packed array sorted by trie path, shared by execution and the root computation.
Execution keeps only written keys on top. The root tracker keeps nodes down to buckets of 4 to 8 keys, and rehashes a bucket
whole. Roots come from the replay's writes, never from the record's, so they check the chain nodes' genesis as well.

On Tidewater's population (2M users, 29.6M keys, real Uniswap), with 1.5M sends of which 397,000 were final:

| | |
|---|---|
| Reading the history and building genesis | 7 s |
| Replay thread | 32 CPU-seconds, 80 µs a transaction (70 in a second run) |
| All threads | 134 CPU-seconds |
| Peak memory | 3.7 GB |

The replay thread is the limit, as intended. About 40% of it is the interpreter, and about a sixth is cache misses in the two
state lookups. The target of 5M transactions in two minutes needs 24 µs each, and the machine alone takes about 20 µs on a quiet
core. So I estimate three minutes on a quiet machine, and a quarter of an hour for 24M. That is a miss.

The way out was known. If every frame reproduces its published writes from the published writes before it, then by induction
the whole equals a serial replay, so slots could run in parallel. I left it out: that is the verifiers' argument, and the
judge is worth more if it needs no argument at all. It did get too slow; see "Keeping up".

## Keeping up

The serial judge took about 45 µs of wall time a transaction, and held about 250 bytes for each send (a count of its structures).
The runs to be judged have 66 to 120 million transactions: an hour and a half, in more memory than a 32 GiB machine has.

Figures in this section were measured on the shared 32-core VM at load averages of 50 to 90, in an optimised build without LTO.
They are CPU time unless they say otherwise, and a quiet machine should do better.

**Parallel, and still exactly serial.** My objection to the induction was that it needs an argument. The answer was to make it
a speculation. A slot is cut into pieces of about 2,000 transactions, each replayed from the published writes before it. If any
frame writes something else, everything is thrown away and the slot runs as one piece. So even the findings on a wrong record
are those of the serial judge, and every planted-fault test now runs both ways and requires the same counts.

| Option | Verdict |
|---|---|
| Replay each chain alone from the journal | Not built. It would trust the journal, which is the thing on trial. |
| Pieces from the published writes, with no second run | Not built. One wrong write would also be reported in every later piece that read it. |
| **Pieces, and a serial run if they do not join up** | Chosen. |
| Give each machine a range of slots | Not built. It needs all earlier records for its state anyway, and cannot start with the load. |
| **Give each machine every Nth slot, and every Nth chain's roots** | Chosen. Machines exchange only a JSON report of a few hundred bytes. Each reads the whole record stream. |

**Signatures.** Recovery was 52 of 167 µs a transaction. But the history already says whose key signed the bytes with each
hash, so it now keeps eight bytes of the signer, and the judge recovers only what no send vouches for. I had removed the signer
from the history a quarter of an hour earlier, as unused. With that and smaller changes to the roots and the state's layers, 592,000
transactions took 64 CPU-seconds, of which I put about 12 down to genesis: 90 µs each, in a flat profile. On Tidewater's full
population 508,000 took 91 CPU-seconds against 152 for 601,000 before; the runs were under different load.

**The history.** The order is now reversed: first the records, then the history. That is what lets the judge start with the load.
Each receipt is compared as it is read, and only those that differ are kept. The catch is that the keys which clients read are
not known during the replay.

| Option | Verdict |
|---|---|
| Let generators read only a known sample of keys | Not built. It narrows the check. |
| Fetch the records a second time | Not built. Minutes, at these sizes. |
| **Write a 17-byte digest of every write to a temporary file** | Chosen. Values are compared by 64 bits of hash, as logs already were. |

With made-up records and eight histories of 100 million sends in all, and no replay, on eight shared cores (wall time): the
report took 25 s and 10 GB, and judging the history took 58 s and 18.7 GB at the peak. Those histories had no reads. The largest
real run that I judged had 600,000 transactions. Two shares that followed a real minute of load from two generators gave their
verdict 1 s after the load ended. Memory still grows with the run; an external sort by hash would bound it.

**Wrong guesses.** I took a hot, anonymous `array::from_fn` for cache misses in the root tracker, and rewrote the tracker's upper
levels. It did not move: it was revm's stack pop, which a build without LTO does not inline. I also tried to instrument only the
project's crates for fuzzing with a rustc wrapper, which a compiler cache cannot sit in front of.

**The generator** alone, against stand-in gateways that answer at once, offered 60,000 tx/s for 20 s at 31 µs a transaction.
Its p99 send lag was 7 ms and the p99 wait 17 ms, at a load average of 50. A third of its time is the kernel's. I gave each
thread 10,000 tx/s instead of 15,000 after two threads fell 4.8 s behind on a crowded machine, and split the map of nonces so
that it never rehashes a million entries at once. Tying each thread to one gateway would save system calls, but would put
19 MB/s of receipts on a connection that carries 35. I did not build that.

## Fuzzing

Twelve libFuzzer targets ran for 40 s each, and then for 100 to 590 s more: from 20,000 inputs for the journal to over a million
for parts, records and witnesses. They found nothing. That could mean that they reach nothing, so I planted three bugs, each by
removing one guard:

| Planted | Found after |
|---|---|
| An unchecked subtraction in nested call data, in the part's reader | 1,336 inputs |
| The same in `eth_getLogs`'s range | 88 inputs, among the seeds |
| No bound on a slice of a shard, which is reached only after a pin | 107,708 inputs |

The `rpc` and `message` targets run a whole cluster in the fuzzer's process. That costs speed (230 and 1,400 inputs a second)
but reaches handlers, where decoding alone would have missed two of the three. Raft's own messages, the archive's objects, and
a chain node's block and witness files have no target. Stored tables are fuzzed with their checksums in force.

## Judging reads without a position

A read at `latest` does not say which frame it saw. Asking gateways to say would let the product choose its own exam. Clients'
times bound it instead: it must include every transaction whose receipt arrived before it started, and none that was sent after
it ended. The replay keeps a timeline of just the keys that clients read. A value that fits only an older state is stale
(promise 15); one that fits none is wrong (promise 3).

Reorgs are taken from the final records, where the branch number changes, and must be matched by a fault that the load
generator caused. Otherwise a takeover could drop receipts and call it a reorg. Reads that may have seen an abandoned branch are
counted and not judged: 9% to 37% of reads in runs with two to four reorgs, which is the largest blind spot. Fetching sealed
records before they are dropped would close it.

## What real runs showed

- **A real bug.** After a second invalid record, all 1,989 revoked transactions were lost. From the code, the new builder
  kept the first redo's cursor (3,023) and took the second redo for finished. Every record verified and every root matched. Only the rule that a
  revoked transaction must get a new outcome saw it. The builder had been fixed minutes earlier, and the rerun was clean.
- **My mistake: a numbered read is not always of a sealed slot.** A reorg reopens numbers, and an open slot's number reads
  the head.
- **My mistake: the final records do not always reach the end of the history.** With an overloaded cluster still working off
  its queue, late reads saw state that the judge did not have, and unfinal receipts looked like a backlog. It now waits for
  finality, and skips reads that it cannot bound.
- **A check that passed for nothing.** Takeover was timed from the moment a builder was told to misbehave, which is not when
  it fails, and gave 51 ms. Only kills, aborts, pauses, partitions and lost disks are timed now.
- **A deadlock in my first test**, which called the judge from rayon workers while the judge's stages waited for that pool.

## Speed promises

Promises 12 and 13 are about rates, and a judge that fails on a busy machine gets ignored. So it flags only shapes that a slow
machine does not explain: cross-chain sends shed at twice the rate of others, unrelated traffic that was served before the pool
got hot and is not now, and verification lag that grows. The 2 s takeover is the exception. It is a stated number, so it is
enforced as stated, and did fail once at a load average of 70 with a reorg at the same instant (2.47 s).
