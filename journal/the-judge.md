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

The way out is known. If every frame reproduces its published writes from the published writes before it, then by induction
the whole equals a serial replay, so slots could run in parallel. I left it out: that is the verifiers' argument, and the
judge is worth more if it needs no argument at all. If it gets too slow, first start it while the load is still running.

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
