# What really limits datachainlab/cross

## The question

We began with an outside reading: Cross holds exclusive per-key locks from precommit until the commit or abort packets
return, so hot keys serialize on relay latency. If that were the whole story, a faster relay would fix it, and we should build
that. We had to know before choosing a design.

## What we have

A reading of Cross at `4f0fecb` (the code of v0.2.2), cross-cdt at `b416896`, and a run of its unmodified lock store against
in-memory stand-ins, all made before this repository began. The whole project was not built, so **every rate below is derived
from the code, not measured**. None of its code is used here.

## Where the reading is right, and where it is not

| Claim | Finding |
|---|---|
| Locks are per key and exclusive, from precommit until the outcome is relayed | Right. That is two relay hops, or about four blocks. |
| Transactions on a hot key queue | Wrong. Nobody waits. A transaction that meets a lock fails, local ones too, and its user starts again. |
| Every key touched is locked | Too broad. Only written keys are. Reads are neither locked nor checked again, and the lock store let a write skew commit, so it is not serializable. |
| Locks are the limit | Incomplete. A value that passes between chains is a constant that the client predicted, and the callee aborts unless its result matches to the byte. |

The last row is the one we would have missed. Tidewater's typical transaction swaps on one chain and settles *the output* on
another. In Cross any other trade between quote and execution changes that output and aborts it. So about one such swap
succeeds for each quoted state of the pool, even with no lock and an instant relay.

**The real bottleneck is one cross-chain writer for each key in each relay round trip, while every other access to that key
fails, on top of results that must be known in advance.**

## The numbers

| Block time | 6 s | 1 s | 0.4 s |
|---|---|---|---|
| Commits a second on one hot key | 0.04 | 0.25 | 0.63 |
| Tidewater's mix, if only the pool's cross-chain third takes locks | 0.6 | 3.75 | 9.4 |

Tidewater's pool needs 8,000 a second. With no contention at all, two-phase commit costs 1 + 4k on-chain messages for k chains,
which is about 227,000 messages a second at Tidewater's peak. Cross's best case is a two-chain swap with the pool on the side
that takes no lock and no pinned output; that runs at its chain's own speed, but it is not this workload.

## Options

| Option | Why not |
|---|---|
| Faster relays | Even a 2 ms hold allows 500 commits a second on the pool, and predicted results still fail. |
| Queue instead of failing | The same rate, with deadlocks added. |
| Pending deltas, as in cross-cdt | Good for balances and counters. A constant-product pool needs its exact reserves, so it is one at a time again. |
| One builder that executes all chains in one machine | Chosen. |

With one builder a cross-chain call is a function call, so results flow rather than being predicted, and atomicity comes from
publishing all blocks in one record. No lock exists. The price is that the builder is now the scarce thing, in speed and in
availability. Most of this journal is about paying it. We kept one idea from cross-cdt: fee credits are deltas.
