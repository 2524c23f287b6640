# One simulation of the whole cluster

The audits found most faults between roles, and each run took tens of core-hours and could not be repeated. The log and the builder
each had a simulation, with models of the other roles. Nothing ran the real gateway, chain node or verifier from a seed.

## Where to cut

| Option | What it needs of the roles | |
|---|---|---|
| Tokio, paused and seeded, as in the log's simulation | No thread, pool, blocking call or `std` clock; a transport and a disk behind traits; `--cfg tokio_unstable` | Not built |
| turmoil | The same, with its sockets in place of Tokio's | Not built |
| madsim | No threads; its fork of Tokio under every dependency, and so a second build of everything | Not built |
| Replace the C library underneath, as Shadow and Hermit do with system calls | No pools in statics | **Built** (31693d2) |

The first three were judged by reading the roles and from what is known of the libraries, and were not measured. The plan was the first:
a facility for clocks and CPU work, adopted everywhere. A search showed threads, pools, blocking calls or `std` clocks in dozens of files,
while flow control, the engine and the verifier were being rewritten. Every seam would also have been code that differs between the
simulation and production, and the parallel engine, TLS and the real load generator would have stayed outside.

The last option changed no role, beyond two pools that stopped being process-wide. Flow control was replaced the same day, and the
simulation ran the new code with no edit. The price is about 1,500 lines that play the kernel, with `unsafe`, for x86-64 Linux only.

- Threads are fibers with borrowed thread-local storage. Passing a baton between real threads would wait for the real scheduler at every switch.
- Tokio needs no flag: it seeds itself from `getrandom`. `foldhash` seeds itself from addresses, so a run turns address randomisation off.
- CPU time is charged by allocations, system calls and bytes. It is crude, but it repeats, and it lets any role be the bottleneck.
- A role that is slow for the whole run only showed that it was too slow. It is now slowed during the surge alone, so recovery can be demanded.
- One invariant was wrong: more than `max_unfinal_slots` may be unfinal, since empty slots are still sealed.

## Cost

A seed of about 43 simulated seconds takes about 15 s of CPU on a crowded machine. The profile is flat, and the simulated kernel is under a tenth
of it. So 20,000 seeds would take about 80 core-hours, and were not run.

## What it found

| Finding | |
|---|---|
| A gateway called a transaction final, and then definitely refused it, once its slot had left memory. 3 of the first 120 seeds. | Fixed in e6ffd36 |
| `load` never repeated a refused subscription, so `check` called a later reorg hidden. | Fixed in 7e3e98e |
| `check` wants a notice even of a reorg that came before any client could subscribe again. | Fixed: [N277](bugs/N277-reorg-between-subscriptions.md) |
| `check` reported `known-refused` for a pending transaction that met its deadline while its sender was in doubt. | Fixed in bc627bf |
| Under overload, a send in doubt stays so while its resends are refused for load, until `load` gives up. After two power cuts in a surge, 438 sends ended as `silently-dropped`, and the three examples were of this kind. | Fixed: [K34](bugs/K34-generator-discarded-an-answer.md) |
| With a slowed builder or chain nodes and no fault, outcomes take up to 1.7 s. Near faults, refusals take up to 7.6 s where `check` allows 2.1. | Open |

| Commit | Seeds | Failed |
|---|---|---|
| 31693d2, with a recovery pool for each gateway | 120 | 4: the first finding three times, and one unheard reorg |
| eae2990, with the second fix | 175 | 3: two unheard reorgs, and a bug in the simulation |
| 78953df | 151 | 1: the send in doubt |
| 23f7e3b | 305 | 0. 14 had misses, and 6 of those `slow-outcome` |
| 5a60910 | Stopped early | 1: the false `known-refused` |
| 5a60910, with bc627bf's change | 264 | 0. 11 had misses |

Unheard reorgs count as misses from the third row on, and the send in doubt from the fourth. Misses were [later abolished](bugs/K58-simulation-excused-breaches.md).

## Taking fixes out

Each was a temporary edit, run once on fresh seeds. Those marked * drew only the kinds of fault that bear on them.

| Taken out | Seeds that failed | As |
|---|---|---|
| The log's sync of appends | 1 of 16 | A log node stopped on a corrupt file |
| The chain node's sync of its tables | 1 of 16 | A chain node could not open its store |
| A gateway's catching up before a read | 5 of 16 | `stale-read`, `final-too-early` |
| Timestamps from the voters (fb06abf) | 0 of 34; 1 of 25* | `wrong-timestamp` |
| New transactions wait for their signer's redo | 1 of 21* | `redo-overtaken` |
| Only that wait's reach across chains (61a52c5) | 0 of 16 | |
| Gateways look before they refuse (61a52c5) | 0 of 63; 0 of 25* | |
| Late receipts are confirmed (the second audit's receipt from an abandoned block) | 0 of 57 | |

So a few hundred seeds find a fault of this kind with fair odds, and a few dozen do not. The last three were not found. The second audit saw its
stale receipt with another judge, and `check` may have no rule for it. The audits' slow takeovers and collapsed lookups were not tried: they need backlogs
far larger than these runs make.

## 4,387 seeds, after shards could move and gateways could only send

We ran them at `c56859b`, in seven minutes on 192 cores. 181 had slow refusals, 81 slow outcomes, 51 a slow takeover, 58 a reorg that no subscriber heard of, 2 a send with
no definite answer, and 1 a slow recovery. Two failed.

- One was the judge's fault. It excuses a planted half call until the next reorg, and took an operator's reorg that had begun 11 ms earlier for that one. Verifiers had rejected the lie.
- **One did not end, and we do not know why.** It had slowed chain nodes, ten kills and pauses, and nothing in its log after second 18. Samples of its stack showed every role at work,
  and no single loop. It repeated on its own machine and passed on another, with another digest. So a seed also depends on the machine, which we had not known ([why](bugs/K59-seeds-depended-on-the-machine.md)).

## What stays

No older simulation was removed, because each checks something that this one does not.

- The builder's has dropped transactions, counts of revisions, and far more faults inside redos for each second of CPU.
- The log's loses, repeats and reorders single messages, and has scripted races and larger logs.
- `view/tests/relays.rs` has 512 nodes, and `pool/load_tests.rs` storms at full rates.

Flow control's `Tuning` and the roles' constants are not randomised, since no role takes them from outside. The cluster's parameters, the nodes' settings and the log's `Tuning` are.
