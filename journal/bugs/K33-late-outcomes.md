# K33, K35 to K41 and K43 to K45: outcomes came late (fixed in part)

**Found by** model auditors of the promises, in eight audits. Outcomes took 1.5 s with no fault, and refusals 8 s in a redo or with silent shards. A model reviewer of the design found the common causes.

**Cause.** The deadline was conditional. It held in a congested line, for a short call that chased keys, or if a redo's estimated speed was too low. Everything else had 8 s.
And the builder took a whole redo for a fault, where promise 8 allows 10 s from the reorg.

**Fix.** The pool offers nothing after its deadline, and the next sweep refuses it, unless it waits for an earlier nonce. The estimates are deleted. A redo counts as a fault for 6 s after its reorg.
Refusals still leave only through the outbox, so they are as definite as before, and none is given for what a redo may hold.

The review's plan needed three additions:

- **A send that reaches the pool over 1.7 s old gets a new deadline.** Most refusals near a fault must come in 2.1 s. Refusing what a trial or a cut link has held up would break that, where serving it breaks nothing.
  A first attempt gave every arrival near a fault at least 600 ms. That put refusals past 2.1 s after any takeover of over 1.5 s.
- **A gateway's second offer needs [a new clock](N78-three-deadlines.md).**
- **A later nonce's clock restarts after a long call only outside a storm.** `check` times it from when the earlier nonce was sent, so in a storm the restart would make it late.

**Tests.** `whatever_the_verdicts_and_the_clock_…` is the property test, and `redo/tests/passes/refusals.rs` has the former expected failures. The model in `load_tests.rs` now misses keys too.

**The cases,** on eight saturated cores. Before is a release build, and after a debug build.

| Case | Late outcomes before | After | What is left |
|---|---|---|---|
| `k33-slow-redo` | 4,449 | 3 | Those were sent 17 ms before the reorg, and waited as long as the redo, 13 s. So they were probably in it. |
| `k36-late-refusals-in-redo` | Refusals took 8.1 s | Right | It fails again, as [N695](N695-trial-slows-a-steered-redo.md) |
| `k40-cold-start` | 55 | 0 | Refusals at the deadline in 3 seconds, as before |
| `k41-steered-keys` | 9,754 | 0 | Refusals at the deadline in 8 seconds, as before. 94% are still refused. |

**Cost.** Sends that a pause or a redo of 2 to 8 s used to serve late are refused, with a time to retry. In the `k36` case 8,223 were refused for the redo, against 5,011, and in `k40` 12,647 in all, against 10,680.
Of `workloads/faults`, `poison-in-redo` had 413 and 931 of 20,000 refused, against 2, and `takeover-during-redo` 68 and 101, against 46. Most of the others had none.
A cold start on a starved machine now refuses what it served late: `wide/relays` had 55 and 129 refused, against 0, and with 129 it failed `slow-refusal`.
A call that runs for over 600 ms needs a resend (K43). The pool is swept every 5 ms, where it was every 100 unless congested.

Timed alternately, d83d4f6 against 97b9237, three runs each on 32 cores, with no violations. `tidewater` at 40,000 refused 716, 0 and 0 before (the first on a busy host) and none after, with median p99s of 72 and 68 ms.
`takeover-during-redo` refused none before, and 6, 8 and 9 after. `three-failures` at 20,000 had median p99s of 464 and 445 ms. All ranges of p50 and p99 overlap.

## What cannot be met

| | Why | Expected failure |
|---|---|---|
| An outcome in fixed time on any machine (K38, K44) | A frame that is with the log may or may not commit. Until the log decides, both a receipt and a refusal could be false, and so could a refusal that rests on that frame. Any process can lose its core for longer than the limit. | `known_k38_k44_…` |
| An outcome for a revoked transaction's send (K37) | It will run, so it must not be refused. A redo has [no bound](K17-redo-has-no-bound.md) unless it drops valid work. | `known_k37_…` |
| Every refusal in 100 ms, while serving what can end in time (K40, K41, K44, K45) | At 100 ms, a read that will come at 200 ms looks like one that never will. Either both are refused, or one is refused late. | `known_k40_k45_…` |

A better estimate could refuse more of a steady cold backlog on arrival, which was not tried (`known_k41_…`). [Redo without reuse](../redo-without-reuse.md) has what is left of K33, K35 and K39.

## The loosened load tests (K63)

`traffic_that_needs_four_fifths_…` and `a_large_lane_that_keeps_up_…` had stopped counting refusals at the deadline, by accident, and count them again. The rest follow from the design.
A burst of 360 frames is 3 s of work, so it cannot be both served and answered in 1 s. A storm leaves the common line only once that is behind, hence 8 frames at its onset.
In a surge bystanders wait 6 frames: the old limit of 5 was tried, and fails.
