# K58: the simulation passed seeds that broke promises

**Found by** a model reviewer of the tests. Nine kinds of violation, sends with no outcome under overload and unheard reorgs were only "misses".

**Fix.** Every violation fails a seed, unless [an open bug](../../crates/sim/src/known.rs) accounts for each occurrence by its time. The misses had these causes:

| Miss | Cause | Now |
|---|---|---|
| `revocation-hidden` | The judge | [N277](N277-reorg-between-subscriptions.md) |
| `no-recovery` in seed 55 | The simulation. A thread's work was priced when it was counted, so a verifier that replayed a block at 600 times the cost still owed seconds after the surge. | What is owed is repriced when the speed changes. |
| `silently-dropped` | The generator | [K34](K34-generator-discarded-an-answer.md) |
| `slow-refusal`, `slow-outcome` | Machines that are hundreds of times slower meet a surge. | K44, open |
| `slow-takeover` | Other faults, or slowed machines | [N275](N275-takeover-among-faults.md), open |

**Failed attempt.** Repricing all that a thread owed took its CPU clock back, and the engine panicked on the subtraction. What a clock may have shown now keeps its price.

**Tests.** `tests/run`'s range of seeds, and `known_k44_…` and `known_n275_…` in `crates/sim/tests/seeds.rs`.

**Cost.** None to the product. The two tests run eight more seeds.
