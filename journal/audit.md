# Auditing the promises on separate machines

The audit had no part in writing the system. All figures here were measured in its runs.

## Method

Nineteen virtual machines ran one node each: 2 builders (8 cores), 4 gateways (4), 7 log nodes (2, five voting), 3 chain nodes
and 3 verifiers (4). Two more ran `flotilla load` with Tidewater's mix at 40,000 tx/s in all, 2 million users and Uniswap's
bytecode, with `--clock-error-ms 30`. State was 31 million keys, not 50 GB a chain. Power loss dropped unsynced writes.
`flotilla check --from-log` ran afterwards, so it read records that had been through every fault.

A second client and judge, which share no code with the project and are not in this repository, ran beside them. The client
signs about 33 transactions a second. Each calls a contract across 2 to 5 of 8 chains, which counts the call on each chain, moves
an amount between them and logs the counts that it saw. Some revert on the last hop, some catch that revert, and some try to catch
an undeclared chain. One in ten goes to two gateways at once, and one in twenty is sent again later. After a definite refusal
it signs different bytes with the same nonce. It reads all 8 chains in one call at `latest`, `finalized` and final numbers, asks
other gateways for the writes as soon as one says `final`, and at the end asks after every transaction that it ever signed.

The judge replays that contract in the final order, and checks 15 rules and the takeover time. Each of the 16 was seen to fail
on an error planted in a true record. Two lessons from the planting:

- A `latest` read in the 14 s before a reorg may be of the lost branch, so it only has to be whole and sum to zero. Errors
  planted there in counts, or in a receipt that was revoked anyway, were missed. That covers 285 to 490 reads a run.
- "Not early" is judged against the sealed and verified heights that gateways report, within 0.3 s.

## Runs

| Run | Commit | Seed | Load | Faults |
|---|---|---|---|---|
| 1 | c9d07d4 | 734039330 | 220 s | Drawn with seed 634072505: power loss on each role and on two voters; partitions, one-way too; a paused builder; 2 reorgs. Power loss on every log and chain node within 6 s. Unplanned: every chain node's disk filled. |
| 2 | 19131b1 | 509110966 | 180 s | Chosen to overlap. 3 reorgs, with in each redo: the builder killed; a gateway and a chain node losing power; every node but one gateway stopped, and all disks cut. Power loss on three voters. A wiped voter, a wiped chain node, a partition of four nodes. |
| 3 | 19131b1 | 511674391 | 180 s | Drawn with seed 748225390, the kinds of run 1. All 19 nodes stopped within 0.3 s and all disks cut. A voter destroyed. 2 reorgs. |

| Run | Replayed | Revoked | `check`'s violations | The second client: executed, revoked, refused | Its violations |
|---|---|---|---|---|---|
| 1 | 8,202,074 | 734,572 | 21,144 `silently-dropped`, 13 `slow-refusal` | 6,540, 601, 34 | 0 |
| 2 | 6,576,160 | 1,141,386 | 0 | 5,203, 926, 41 | 0 |
| 3 | 6,764,263 | 704,175 | 0 | 5,417, 566, 48 | 0 |

`check` also reported 6,460, 5,203 and 5,417 transactions as `never-sent`. Those counts are exactly the second client's in the
slots that it replayed. Run 1's violations come with the full disks, which the history was not told of: every example that
`check` printed is from then.

Run 3's cluster, still without that voter, then got new load (seed 90417), and every machine lost power at once, the clients' too.
After a restart all of the second client's receipts, 6,116 by then, were final and unchanged. `check` did not cover this part.

`verify`, with no network, accepted exports of 109,068 and 403,057 transactions. It rejected a flipped bit in the record or in
a witness, a changed root, and a missing witness. A reorg of depth 5 was refused while only 4 records were not final.

| Fault | First new receipt | Recovered |
|---|---|---|
| Builder: power loss, pause or partition (11) | 0.46 to 0.76 s | 0.8 to 1.7 s |
| Builder killed during a redo | 0.90 s | 10.8 s |
| Log leader loses power | 0.58 s | 0.8 s |
| Reorg of 311,000 to 399,000 (7) | 0.9 to 1.4 s | 8.7 to 12.8 s five times; 93 s; not within 155 s |
| Every node, down for 7 s | 12.8 s | 19.9 s |

The second client, which sends far less often, saw the 12 takeovers end in 0.5 to 1.1 s.

## What fell short

**Learning new outcomes after a reorg can take minutes.** In run 2's last reorg, which a power cut interrupted, `load` had not
seen 97,948 receipts become final when it gave up. In run 3's last, with a voter just destroyed, it took 93 s. Both redos
were final much sooner, and new sends were served. Meanwhile other clients' lookups of old transactions took 2 s or more,
and resending a final transaction timed out. The likely cause, from reading and not from a profile: receipts that were not
fetched before their slot leaves the gateway's memory come from chain nodes, one paced lookup at a time. Not fixed. The report
still says that run 3 held its conditions, because recovery has no time limit.

**Three chain nodes with three copies filled 8 GB each in 205 s**: state 2.1, witnesses 1.5, blocks 2.4 and history 1.6 GB. They
stopped cleanly, and so did receipts. For that time gateways accepted sends that they could not serve, and refusals took 3 s. Moved
to larger disks, the nodes resumed, and nothing final or receipted was lost. Runs 2 and 3 set `blocks_mib = 384` and were shorter.

Not tested here: commits after 19131b1, overload and storms (promises 8 and 12 beyond refusals in faults), a lying builder, and 50 GB chains.

## Two changed checks

- **efa7d1d, probes and a planted half call.** Otherwise as strict. The exception needs a `half_call` fault and a later reorg in
  the final records, and never covers `finalized` or a slot before the fork. Within that window it excuses any torn probe,
  not only the one that the fault picked.
- **700d6e7, joined reads.** The assertions and the bound of 4 to 8 requests are unchanged. The test now starts all 100 reads before
  any request can go, so it shows that reads which wait together share a request, and no longer that a burst does so unaided.
  It does not test joining while the limit on requests in flight is reached.

## The second audit, of a97627d

A model that had written none of the system ran it. The sections above are the first audit, and the run numbers below are this one's.
**Nothing final was lost, changed or half applied in 24.9 million replayed transactions. Promises 8 and 10 were broken.**

Nineteen virtual machines ran one node each, laid out as before, with two copies of each shard and `blocks_mib = 384`. Two with 8 cores ran
`flotilla load` with Tidewater's mix, and one with 2 ran a second client. Their three clocks were within 2 ms. The nodes' traffic crossed
tunnels that use their cores. The runs took about 48 core-hours. Run N's figures are in `reports/audit-N.json` and `audit-N.check.json`.

The second client and its judge are new, model-written, and share no code with the project. They are not in this repository. The client signs about
70 transactions a second over HTTP and WebSocket, and each extends a hash chain on up to 5 of 8 chains, so every read names one place in
the order. After a reorg it fetches its receipts in batches, resends revoked transactions, and tries to replace them. It also follows
log subscriptions. The judge has 31 rules. It caught all of 40 errors planted in the true records of runs 1 and 2, with at least one for each rule.

| Run | Seed | Load | Faults |
|---|---|---|---|
| 1 | 808698075 | 162 s at 40,000 | Drawn from the seed: power loss on each role and on three voters; six partitions, five of them one-way; a paused builder and log leader; 3 reorgs. |
| 2 | 382777832 | 180 s at 40,000 | 5 reorgs. In their redos: the builder killed, and another reorg; power loss on a gateway, a chain node and four log nodes; a gateway cut off and the log's leader killed; power loss on all 19. Later all 19 again. |
| 3 | 798833944 | 145 s at 40,000, with two surges of 20 s at 220,000 | None in the first surge. In the second: power loss on a voter, a reorg of 804,000, power loss on four log nodes, and the builder killed. |
| 4 | 513847389 | 185 s at 40,000 | `wrong_write` and `half_call`. A voter and a chain node destroyed, each followed by a reorg, and both replaced. Power loss on each builder in turn, and on all 19 after the load and before the check. |

| Run | Replayed | Revoked | `check`'s violations | The second client: executed, revoked, refused | Its violations |
|---|---|---|---|---|---|
| 1 | 6,470,313 | 1,059,939 | 0 | 11,360, 1,883, 175 | 0 |
| 2 | 6,499,574 | 1,417,030 | 0 | 11,222, 2,474, 1,554 | 1 stale receipt |
| 3 | 6,593,267 | 804,566 | 1 `slow-takeover` | 8,170, 329, 2,083 | 1 slow takeover, 84 slow refusals, 1 failure to recover |
| 4 | 5,350,107 | 1,469,358 | 1 `slow-takeover`, 11,499 `silently-dropped` | 10,089, 1,898, 3,067 | 1 slow takeover |

Two kinds of finding are the audit's own, and are left out of that table. In each run `check`'s count of `never-sent` is exactly the second
client's count of executed transactions. And the judge found 3, 4 and 32 sends in runs 1 to 3 that never got an outcome: each followed a refused
nonce that the client never used again. With that mended in the client, run 4 had none.

No refused transaction executed, and none of 78 attempts to replace a revoked one succeeded. A reorg of depth 5 was refused. `verify`, with no
network, accepted a slot of 101,188 transactions, and rejected a flipped bit in its record or a witness, and a missing witness.

| Fault | First new receipt | Recovered |
|---|---|---|
| Builder: power loss, pause or one-way partition (4) | 0.52 to 0.70 s | 0.8 to 1.8 s |
| Builder killed during a redo | 0.78 s | 6.3 s |
| Reorg of 395,000, alone | 0.87 s | 4.6 s |
| Reorg of 299,000 to 375,000, with other faults (5) | 0.5 to 0.8 s | 3.7 to 9.3 s |
| Three voters, down for 4 s | 5.4 s | 9.2 s |
| Every node, down for 3 s (2) | 8.2 and 8.4 s | 9.6 s; 15.3 s during a redo |
| A surge to 220,000, of which 74,000 were served | | 1 s after its end |

### What fell short

**Lookups of old transactions collapsed until the chain nodes were restarted (8).** After run 3's second surge, `load` fetched revoked receipts
that had left the gateways' memory and the chain nodes' recent blocks. It gave up on 207,860. New sends waited about 300 ms to the end of the
load, and two gateways each refused about 100 million reads, which `load` retries after 20 ms whatever `retryAfterMs` says. Over four minutes after `load` had
exited, and about one after the last client, each chain node still used 1.8 cores. Half a minute before that, the status of any old transaction still timed out.
After a restart every lookup was answered, and correctly. The likely cause, from reading: a chain node fetches old blocks from the log two at a time, and keeps
every waiting request although its caller has gone. The small `blocks_mib` brings this on sooner.

**Two takeovers were slow (10).** In run 4 the builder lost power with a backlog, during a redo, 2 s after its standby had restarted. The standby
took the epoch in 0.5 s, but nearly every new send was refused for **43 s**. In run 3, during a surge and a redo, a takeover took 3.6 s for the slowest chain.

**A rejected record costs far more than a reorg (8, 13).** Both lies were rejected, in 7 and 9 s, and neither became final. But the first
redo, which is serial, took 22 s for 365,000 transactions, and the second was overtaken by later faults. Receipts fell to about 22,000 a second, the excess waited instead of being refused, and some sends on chain 7 waited
100 s. The examples of `silently-dropped` were sent 1 s after the second rejection. `check` counts that as a calm time, because it dates the fault
from the lie. These sends were neither refused nor executed. They probably waited in the builder that lost power 42 s later, which was not confirmed.

**Not every refusal comes within 100 ms (8).** In the surge with no faults, the second client's took 29 ms at the median, a tenth took over 100 ms, and the
slowest 280 ms. Each said when to retry. `load`'s had a p99 of 2.4 to 6.0 s by class in the first 10 s, counting those for a nonce gap, and about 230 ms in the next.
That is within `check`'s rule, which asks for three quarters.

**A gateway gave a receipt from an abandoned block (7).** It had been cut off across a reorg. While it caught up it answered a waiting
`eth_sendRawTransactionSync` from the abandoned frames, 6.8 s after the reorg and 3.9 s after another gateway had given the new receipt.
The transaction's status was right, and it executed once.

Not tested here: commits after a97627d, a storm on one contract (promise 12), 50 GB chains, the archive, and slow disks or links.

## The third audit, of c7cb6a8

Another model that had written none of the system repeated the second audit after three fixes, with the same layout, client and judge.
**Nothing final was lost, changed or half applied in 28.3 million replayed transactions. Promises 8 and 10 were still broken when faults met a surge,
and promise 12 kept its rate but missed its wait.** Each run was made once, and they took 45 core-hours. These machines seem to have been slower: the
builder used 64 µs a transaction in run 5, and 45 in run 3. Run N's figures are in `reports/audit-N.json` and `audit-N.check.json`.

| Run | Seed | Load and faults |
|---|---|---|
| 5 | 798833944 | Run 3 again. Its reorg revoked 647,000. |
| 6 | 625544021 | Run 2's faults, with a new seed. |
| 7 | 534192000 | `stampede-twice.toml`: 40 s of 105,000 swaps a second on one pool, beside 20,000 other sends. A reorg late in the storm. |
| 8 | 886084027 | Run 1's kinds of fault, drawn afresh, for 171 s at 40,000. Added: two gateways cut off for 3.6 s across the first reorg. |
| 9 | 513847389 | Run 4 again, with the power loss on all 19 before the check. |

| Run | Replayed | Revoked | `check`'s violations | The second client: executed, revoked, refused | Its violations |
|---|---|---|---|---|---|
| 5 | 6,252,118 | 647,203 | 1 `slow-takeover` | 8,025, 297, 2,251 | 1 slow takeover, 78 slow refusals, 1 failure to recover |
| 6 | 6,357,735 | 1,343,455 | 0 | 11,138, 2,415, 1,638 | 0 |
| 7 | 3,133,842 | 405,833 | 1 `delayed`, a false alarm | 6,659, 508, 40 | 0 |
| 8 | 6,652,241 | 947,061 | 0 | 11,620, 1,611, 375 | 0 |
| 9 | 5,899,869 | 1,591,732 | 0 | 10,809, 2,692, 2,224 | 0 |

As before, `never-sent` is exactly the second client's count, and is left out. No refused transaction executed, and none of 84 attempts to
replace a revoked one succeeded. The five takeovers in runs 6 and 8 took 0.55 to 1.0 s. Recovery from those runs' reorgs, all with other faults, took 6 to 19 s.

| The second audit's finding | Now |
|---|---|
| Lookups of old transactions collapsed | **Gone.** In run 5 every receipt became final, every old transaction was found afterwards, and the chain nodes went idle. |
| A takeover of 43 s | **Gone.** It took 1.8 s in run 9, and 1.9 s for the second client, so there is little margin. |
| 11,499 sends silently dropped | **Gone.** Every send in run 9 had an outcome. |
| A receipt from an abandoned block | **Gone.** In run 8, 13 sends waited at the cut-off gateways while another gave a receipt that was then revoked. All got the new branch's. Run 6 shows little, since its three such sends timed out first. |
| A slow takeover in a surge and a redo | **Remains:** 3.9 s for the slowest chain. The standby took the epoch in 0.5 s, but the saturated gateways began forwarding to it 2.1 to 4.4 s after the kill. |
| No recovery after that surge | **Remains.** New sends still waited about 300 ms when the load ended, 45 s later. The second client's revoked receipts took 37 s at the median. `load` had no outcome for 234,764 sends, against 89,968 before. All were near a fault or executed, by `check`'s rule. The rise is not explained. |
| Slow refusals | **Remain.** In the surge with no faults the median was 37 ms, a tenth took over 100 ms, and the slowest 346 ms. |
| A rejected record costs far more than a reorg | **Remains.** See below. |

**Serial redos shut out new sends (8, 13).** In run 9 each redo was overtaken by the next rejection or reorg, and a redo that replaces a serial one is
serial too. So the builder was redoing for 107 s. With a builder up, nearly every new send was refused for 19 s and later for 18 s, and for 12 s `load` got
only 1,000 receipts a second. The slowest receipt took 109 s. Service returned unaided. Neither judge has a rule for this, because the faults were recent.

**A storm slows unrelated traffic (12).** In run 7 the pool served 32,000 swaps a second. In the storm's first 30 s, all but one of one generator's 300,000 unrelated sends
were served, but their p99 rose from 57 ms to between 190 and 230, against a goal of 100. The gateways' machines were 95 to 97% busy, so this may be their limit and not the builder's.

**`check` can report `delayed` falsely.** It times a send to the receipt that lasts. Run 7's reorg, at 54 s, revoked sends from 46.5 s, so the window from 40 s
seemed to wait 8.3 s. The p99 of its first receipts was 189 ms.

Run 6 also refused 4,815 sends for load in its first second, on a cold cluster with no fault.

A reading of ecc4115, 5420b94, 181dc07 and c7cb6a8 found no loosened test, and no wrong answer that they bring in. One older gap was seen, and not reproduced.
Copies of one transaction do not join while on trial. So after a takeover, if a client sent the same bytes to two gateways and a trial gives up on one copy,
that copy can be refused definitely while the other executes.

Not tested here: commits after c7cb6a8, a storm with gateways to spare, 50 GB chains, the archive, and slow disks or links. `verify` was tried only on an empty slot,
where it rejected the same three changes. No errors were planted again in the judge's records.

## The fourth audit, of 645e16d: heavy users on one machine

A model that had written none of the system audited the fixes to the known faults.
**Nothing final was lost, changed or half applied in 4.7 million replayed transactions, and every known case gave its right outcome.
But valid transactions still stopped a redo and finality, and promise 8's time limits were broken beside heavy users.**

### Method

Each run had a fresh `flotilla up` with all its clients on one 8-core machine. Six ran side by side, for 16 core-hours. `load` sent Tidewater's
mix with Uniswap's bytecode and 100,000 users, and a seed drew overlapping faults. A second client, with its own judge, ran beside it:

- Heavy senders, each with one transaction in flight and half a second between them, drew from 29 kinds at up to the gas cap. They include costly
  precompiles, long outputs, logs, crossings of 400 KB, big code, 600 authorizations and dependent cold reads.
- Twenty payers paid a new address on three chains at once. A follower fetched blocks by number. Some runs added heavy readers.
- Its judge compared each receipt, block and trace with the final one, both gateways' statuses, each payment's three balances, timestamps and waits.
  It required that nothing whose every send was refused had executed. No faults were planted in it, but it did flag the open blocks that 0.1.0 serves.

### Runs

"Judged" is the percentage of sends whose outcome time `check` held to the strict limit, to the widened one, and to none. The rule on rates judged every send, and the rule on takeovers each of the 19.

| Seed | Tx/s | Heavy senders | Faults | Replayed | Judged | `check`'s violations |
|---|---|---|---|---|---|---|
| 60786906 | 4,000 | 4 | None | 163,079 | 100, 0, 0 | 0 |
| 117410979 | 4,000 | 4, and readers | None | 162,800 | 100, 0, 0 | 0 |
| 1219702575 | 10,000 | 0 | Overlapping | 1,207,185 | 37, 63, 0 | 0 |
| 710480596 | 6,000 | 4 | Overlapping | 727,328 | 35, 65, 0 | 0 |
| 541173547 | 6,000 | 4, and readers | Overlapping | 726,510 | 38, 62, 0 | 4,093 `slow-outcome` |
| 1618751865 | 4,000 | 4, of computation | Overlapping | 325,203 | 43, 57, 0 | 788 `slow-outcome` |
| 975035274 | 4,000 | 8 | Reorgs, a takeover | 362,184 | 51, 42, 7 | 11,732 `slow-outcome`, 18 `slow-refusal`, 1 `slow-takeover` (2.3 s) |
| 1411842922 | 4,000 | 8, of bytes | Reorgs, a takeover | 407,761 | 51, 49, 0 | 0 |
| 251688878 | 4,000 | 4, of cold reads | Reorgs | 325,319 | 58, 42, 0 | 0 |
| 966324343 | 3,000 | 4 | Two `half_call` | 184,120 | 53, 47, 0 | 0 |
| 965366514 | 2,000 | 4, of cold reads in a redo | Reorgs, a takeover | 41,180 | 67, 25, 8 | 20,245 `revocation-hidden`, 564 `silently-dropped`, 2 `slow-refusal`, 1 `no-recovery` |
| 885186379 | 2,000 | 4, of P-256 in a redo | A reorg, a takeover | 87,852 | 68, 30, 2 | 23,321 `slow-outcome`, 2 `slow-refusal` |

`never-sent` never exceeded the second client's count, and is left out. In five earlier runs a mistake of mine voided the second client's comparisons.
`check` found 6,664 and 35 `slow-outcome` in two of them, and nothing in the others.

These also passed: `restore` after every node was killed under load, with all disks lost, the voters' lost, and old disks; an upgrade of 0.1.0 under load,
with a reorg just before or just after; the resumption of a cluster that 0.1.0 had left stuck; and poison through three gateways, which the standby survived 8 times in 8.

### What fell short

**One cheap transaction freezes a redo.** Its contract stops at once if `prevrandao` equals its argument, and otherwise follows dependent keys up to the gas cap.
It pays 28,100 gas. After a reorg it needs about 7,600 rounds of fetching, which nothing limits in a redo. On an idle cluster, another user's payment behind it
was not redone after 100 s. With P-256 in place of the keys, a redo of 16,000 took 70 s, and other users' new sends waited that long with no refusal.

**Ordinary heavy work makes a redo longer than 10 s.** It first ran on several side threads, and is redone in strict order. Every signer with a revoked transaction
waits meanwhile, and is not refused while the redo moves. With eight heavy senders a redo took up to 15 s. With none, one at 10,000 tx/s took at most 3.9 s.

**A stream of P-256 stops finality, and then everyone.** With 16 senders at the gas cap, verifiers fell steadily behind. After two minutes 32 slots were not final, and
a bystander was refused. The known case runs for 8 s, so it passes. `up` gives verifiers a lower priority, and they got 1.7 of the 8 cores, so separate machines may keep up.

**Dependent cold reads that are in flight at a takeover get no outcome.** Two such sends got code 4 three times over 90 s. With no takeover they are refused in 0.4 s.
From the source: a trial fetches one key a round and gives up after 10 s, the gateway retries twice, and the hash stays suspect for the epoch.

**Long transactions starve each other.** Of 16 senders that each read 7,900 independent keys at a time, two or three had no outcome after 25 s, with no fault, while the rest were served.

One P-256 transaction at the gas cap takes 1.1 to 1.7 s, so it cannot have its outcome within 1 s. Sixteen log queries of 44 MB took a gateway from 76 MB to 1.4 GB, where reads may hold 1 GiB.

### Changed tests

Of the existing tests that changed since 0.1.0, all but one are as strict as before. `a_result_from_aside_is_dropped_if_its_state_or_slot_has_changed` disturbed
every call and required inclusion within 20. It now disturbs one, and its helper allows 600. A new test covers state that keeps changing, but none covers a slot that does.
The golden record hash is still that of version 1 of the rules, and version 2 has none.

Not tested here: later commits, a wrong clock, S3, `plan`, power cuts, and rates over 10,000 tx/s.

## The fifth audit, of 12e3e6f: the new engine, flow control and redo

A model that had written none of the system repeated the fourth audit with fresh seeds, and added runs that aim at the engine.
**Nothing final was lost, changed or half applied in 8.6 million replayed transactions. Verifiers rejected the seven planted lies and no other record.
But a redo drops cheap transactions that it should keep, and promises 8 and 10 are still broken during a long redo.**

### Method

As before, each run had a fresh cluster and its clients on one 8-core machine, here an AMD EPYC with AVX-512 IFMA. Eight ran side by side, for 17 core-hours.
So the rates are high for the machine, and redo times are not those of separate machines. Each run was made once.

"Random contracts" are six that a seed generates. Each keeps a hash in one hot slot, and mixes in random arithmetic. That hash or an argument decides whether it
reverts, pays, creates, reads or writes cold keys, or calls another. They use about a dozen cold keys at most. `bots.toml` had 200,000 users.

### Runs

The judged columns are percentages held to the strict limit, to the widened one, and to none. The rule on rates judged every send, that on verification every run, and that on
takeovers all 44. Unless stated, the faults are 3-slot reorgs, each with a takeover 0.3 or 7 s later. `never-sent` never exceeded the second client's count, and is left out.

| Load | Tx/s | Seed | Replayed | Outcomes judged | Refusals judged | Longest redo, s | `check`'s violations |
|---|---|---|---|---|---|---|---|
| Tidewater, 4 heavy senders, readers, no fault | 4,000 | 1615177317 | 162,859 | 100, 0, 0 | | | 0 |
| Tidewater, overlapping faults | 10,000 | 687293975 | 1,003,632 | 41, 59, 0 | 0, 97, 3 | 3.7 | 0 |
| The same, 4 heavy senders | 6,000 | 45863458 | 604,812 | 40, 60, 0 | 0, 82, 18 | 5.7 | 0 |
| The same, and readers | 6,000 | 1309362512 | 601,094 | 38, 62, 0 | 3, 90, 7 | 9.9 | 2 `slow-outcome` |
| Tidewater, 8 heavy senders, five reorgs, three takeovers | 4,000 | 1850727478 | 385,949 | 45, 53, 2 | 0, 99, 1 | 11.2 | 2,047 `slow-outcome`, 2 `slow-refusal` |
| Tidewater, 4 senders of cold reads | 4,000 | 1751120647 | 323,952 | 38, 62, 0 | 0, 90, 10 | 4.3 | 1 `slow-refusal` |
| Tidewater, cold reads in a redo, two reorgs only | 2,000 | 64083467 | 89,931 | 74, 25, 1 | 0, 97, 3 | 15.1 | 3,969 `slow-outcome`, 1 `slow-refusal` |
| Tidewater, P-256 in a redo, two reorgs, a takeover | 2,000 | 1381594113 | 76,249 | 67, 28, 5 | 47, 53, 0 | 40.2 | 16,471 `slow-outcome`, 16 `slow-refusal`, 1 `no-recovery`, 1 `slow-takeover` |
| Tidewater, 4 heavy senders, two lies only | 3,000 | 973050616 | 184,023 | 52, 48, 0 | | 3.7 | 0 |
| Tidewater, eight poisons only | 500 | 1247397789 | 49,401 | 22, 78, 0 | | | 0 |
| `wrong-builder.toml`, its two lies | 10,000 | 497970561 | 344,863 | 12, 88, 0 | 54, 46, 0 | 6.1 | 0 |
| The same | 14,000 | 1029944710 | 468,942 | 19, 66, 15 | 8, 92, 0 | 18.5 | 100,733 `slow-outcome`, 9 `slow-refusal`, 1 `silently-dropped`, 1 `no-recovery` |
| `bots.toml` | 4,000 | 187663324 | 172,846 | 66, 33, 1 | 3, 96, 1 | 7.4 | 0 |
| `bots.toml` | 8,000 | 1103787452 | 425,940 | 42, 56, 2 | 20, 79, 1 | 12.9 | 6,756 `slow-outcome`, 2 `slow-refusal` |
| `bots.toml` | 14,000 | 1452604597 | 481,257 | 51, 46, 2 | 35, 65, 0 | 19.5 | 61,738 `slow-outcome` |
| `bots.toml`, one lie only | 6,000 | 1941651053 | 224,690 | 62, 36, 2 | 9, 89, 2 | 9.1 | 0 |
| `four-books.toml` | 10,000 | 1663898243 | 341,349 | 49, 51, 0 | 19, 81, 0 | 3.3 | 0 |
| `mint.toml` | 8,000 | 518795080 | 277,443 | 57, 42, 0 | 0, 99, 1 | 4.9 | 0 |
| `v4.toml` | 5,000 | 1813914490 | 172,972 | 38, 62, 0 | 0, 100, 0 | 1.1 | 0 |
| `lending.toml` | 5,000 | 854642012 | 175,702 | 58, 42, 0 | | 3.0 | 0 |
| `vault.toml` | 8,000 | 86110546 | 280,702 | 44, 56, 0 | | 0.9 | 0 |
| `bundles.toml` | 600 | 1756043731 | 19,897 | 59, 41, 1 | 0, 97, 3 | 5.1 | 1 `slow-refusal`, 1 `slow-takeover` |
| Random contracts, eight runs | 2,000 to 16,000 | 1964896059, 1745038199, 1237317752, 614253351, 1477733072, 281236605 | 1,754,620 | 2 to 33 unjudged | 0 to 2 unjudged | 10 to 38 | `slow-outcome` (4 to 141,692) and `slow-refusal` in each, 179 `silently-dropped` in three, 1 `slow-takeover` |

Every known case gave its right outcome, now including the keyless deployment, block traces and the linked list. So did the three restores, both upgrades,
the resumption of a cluster that 0.1.0 had left stuck, and poison through three gateways. A mistake of mine skipped one of two offline `verify` calls in the shorter runs.

### What fell short

**A redo drops cheap transactions as too costly.** With gas limits of at most 150,000, neither documented condition can hold, yet four runs of random contracts
dropped 5, 8, 52 and 73. With their senders' later nonces, 27, 21, 422 and 186 receipts never became final. `check` has no rule against it. From the source:
`RedoQueue::settle` notes a round of fetching for every transaction that was left out, not only for the first that waits. So one far back is charged whenever the head
stalls and its own guessed keys change.

**Sends wait for a long redo far beyond the 8 s that the manual gives.** The longest waits were 14 s and 23 s with `bots.toml`, and over 40 s with random contracts.
A send that a gateway has given to a second builder has no deadline, which explains most runs. It does not explain waits of 15 s after two reorgs with no takeover.
The 180 `silently-dropped` sends were probably given to two builders too, which was not confirmed.

**Cold keys that depend on hot state break the 1 s limit with no fault.** Some runs of random contracts had waits of over 1 s from their start, and slow refusals.

**Three long calls are refused on an idle cluster.** Those of the oversized witness, of about 12 million gas each, ran at 645e16d. Now all three were refused
after 0.6 s, in three runs of three. With resends two ran within 2 s. So that case no longer builds its witness, and only the resumed cluster tested one.

| The fourth audit's finding | Now |
|---|---|
| Heavy work makes a redo longer than 10 s | **Remains,** and contended contracts are enough. See above. |
| Dependent cold reads at a takeover get no outcome | **Gone.** No such send waited 10 s. |
| Long transactions starve each other | **Gone.** Each ran or was refused. |
| One cheap transaction freezes a redo | **Partly gone.** One or fifty hold it for 2.1 s. A stream from four senders held it for 15 s with cold reads, and 40 s with P-256. |
| A stream of P-256 stops finality | **Gone.** Verifiers were at most five sealed slots behind in two minutes, and the bystander's p99 was at most 41 ms. |
| A slow takeover in a redo | **Remains.** Three of 44 took 2.1, 2.5 and 4.6 s. |
| Log queries take a gateway past 1 GiB | **Remains:** 1.6 GB. |

With no fault, the second client saw 11 of 2,003 sends take 1 to 1.9 s, some of them payments. `load`'s slowest took 278 ms, so the client itself may have stalled.

### Changed tests

| Test | Verdict |
|---|---|
| Bursts that are never refused | Looser by design, as the changelog says: 12 frames of traffic in the pool, not 360, and 500 transactions at a gateway, not 10,000. |
| Bystanders of a storm or surge | Looser: 8 frames at the onset of equal storms, not 3, and 6 in a surge, not 5. Others pass a storm only once the line is behind. |
| `traffic_that_needs_four_fifths_…` | Looser, and perhaps not on purpose: it counts refusals on arrival, and not those at the deadline. |
| `admission_stops_at_the_bound_…` | Removed with that bound. Its successor tests deadlines. |
| The judge's excuse of a pending transaction's refusal | Looser. Any doubtful refusal of that sender's send excuses it, at any time. 72f93f5 then fixed the gateway with no test of its own, and the excuse could hide its return. |
| The judge's failed leg, `legs.rs` | As strict, and as the manual says. |
| `traces.test.mjs` | A little looser: a block's trace is compared frame by frame, without its nesting, system frames or order of logs. |
| `anvil.test.mjs`, `history.test.mjs` | They no longer cover tips, or the default of 32 slots of state. Another test covers tips. The machine's own tests run with tips forced on. |
| Ponder | Stricter, but on a cluster that keeps 4,096 slots of state. |
| `isolation.rs`, `leaving_out.rs`, the pool's order, `commands.rs`, `every_example_is_valid` | As strict. CI runs the workloads that the last leaves out. |

Still no test covers a slot that keeps changing under a long transaction, and version 2 of the rules has no golden record hash.

A reading of `sequences.rs` and the committer found no other way for a guess to stand on a write that never came. A guess that is missing keys, or long, is still taken from such a
state, which costs only time.

Not tested here: later commits, separate machines, power cuts, S3, a wrong clock, processors without IFMA, and a storm beside unrelated traffic (promise 12).

## The sixth audit, of a0b79c6: the fix for wrongly dropped transactions

One short round by the fifth audit's method, with 12e3e6f run beside it on the same machines.
**The wrong drops are gone, and nothing final was lost, changed or half applied in 7.3 million replayed transactions. But the fix makes transactions that
chase keys far costlier to a redo, and an older fault can stop a redo for good.**

Twelve runs of random contracts dropped nothing and left no receipt short of final: seven that had failed, and five with fresh seeds.
Three of them repeated on 12e3e6f dropped 18, 13 and 12. Their redos took about as long on both, and `slow-outcome` and `slow-refusal` remain in all twelve.
Five had `silently-dropped` sends, 5 to 269. The fifth audit's three had 1, 1 and 177, and two pairs here gave 99 against 15 and 50 against 3, so that may be worse.

### A redo that never ends

In one run with overlapping faults and heavy senders (seed 1797196091), a redo stood still for three minutes, until the run ended. It outlasted three takeovers and the end
of the load. 38,885 receipts never became final, and their signers were refused throughout: `revocation-hidden`, `never-final`, `silently-dropped`. Four repeats of the seed did not hang.

Three transactions reproduce it, three times of three on each commit. The first turns costly and is dropped. Its sender's next carries 50 or 600 EIP-7702 authorizations.
The third, another user's payment, was still revoked after 20 s. With no drop, all three are redone in 0.3 s.

From the source: the committer gives a transaction that is aside, and whose nonce is not next, a short run to have it refused. `Machine::execute_within` calls it long for
its authorizations before it looks at the nonce. So it goes aside again, for ever. Anything else that takes away the earlier nonce should do the same, which was not tried.

### What the fix made worse

| Case | 12e3e6f | a0b79c6 |
|---|---|---|
| One chaser, or fifty that turn to P-256: a later payment is redone after | 2.1 s | 2.1 s |
| Fifty chasers | 2.1 s | 11.7 to 13.8 s in four runs |
| 500 chasers | 5.6 s | Not in 30 s, with the builder at 1.5 GB |
| A stream of chasers from four senders: the redo takes | 15 s | 54 and 55 s, with `no-recovery` |
| The first redo of seed 1797196091, with heavy senders of every kind | 2.3 to 3.5 s in three runs | 4.3 to 7.4 s in four |
| One chaser: longest wait of a signer with nothing to redo | 0.5 s | 2.0 s, twice |
| Fifty chasers | 0.5 s | 2.9 s, twice |

Chasers now gather their rounds one after another. Their one trial for gas comes after four misses, and says no if a key is still missing, which is probably why it rarely catches them.
And nothing passes a chaser during the 2 s in which nothing may be dropped, however many rounds that is. The manual says half a second, and 64 rounds.

Two suspicions from reading were not borne out. Killing the builder while a chaser held the redo gave receipts again within 0.5 s. And a transaction whose keys follow a busy
counter was redone at once after a stall of 3.5 s, though others may pass it then.

A stream of P-256 held a redo for 40 s, as before, and a takeover in it took 2.1 s. Verifiers rejected one planted lie and no other record.

## The seventh audit, of 55e93a2 and c56859b: the bounded redo, moving shards and gateways that only send

**Nothing final was lost, changed or half applied in 28 million replayed transactions, and verifiers rejected records only in runs with planted lies.
Promise 10 held. Promise 8's time limits are still broken, also on machines that are not busy.**

The method is the fifth audit's: about 140 runs, each once, on eighteen 8-core machines, for 40 core-hours. Each run now records how busy its machine was,
and how much time the host took from it. The faults below all appeared with under 5% taken and no more than a few saturated seconds, unless stated.

### What held

| Subject | Evidence |
|---|---|
| Takeovers | 83, many in a redo or a surge. The median took 0.77 s, 13 took over 1 s, and the slowest 1.6 s. |
| Definite refusals | None executed, with up to four gateways, of which two only send. |
| Transactions that turn costly in a redo | 500 chasers hold a later payment for 1.2 s, where 30 s was not enough. Streams of them hold a redo for 3 to 6 s, not 40 to 55. The redo that never ended takes 1.1 s. |
| Drops | Where they were judged, only those that had turned costly or invalid, and their senders' later ones. |
| `flotilla_revisions` | 120,000 sampled items matched the final receipts or drops. A full and a sending gateway gave the same feed. |
| Moving shards | 54 commands under load, with kills, wipes, cancels, reorgs and lies. Four of those clusters were then restored from snapshots, and gave the same old answers. |
| Data of 0.1.0 | Hundreds of slots opened, split, archived and restored with the same answers. Upgrades during a redo lost nothing. |
| The block interpreter and the engine | Ten sets of 40 random stack programs, under random gas, agreed with stock revm. |
| The known cases | Each gave its right outcome, except that the oversized witness is built only with resends. Log queries took a gateway to 1.2 GB, not 1.6. |

### What fell short

| Fault | Seen |
|---|---|
| A redo of contracts whose cold keys follow their hot state is several times slower than building them | Random contracts at 6,000 tx/s, with a gateway cut off, a takeover and two reorgs (seeds 234436670, 1370571317). Redos took 37 and 38 s, with 174 and 202 `silently-dropped` and over 7,000 `slow-outcome` each. Probably sends in doubt were refused until `load` gave up. `bots.toml` at 7,000 needs 10 s. |
| Refusals during a long redo come late | A quarter of a second's refusals took 2.1 to 8.4 s, where `check` allows 2.1. The manual allows 8 s, so the two disagree. A waiting sender is judged against the redo's speed only once. `pile-up.toml` at a quarter of its size failed on this alone. |
| Those contracts are refused late with no fault | At 6,000 tx/s, 37% were refused for `cold_reads`, a quarter of them after 630 ms (seed 1576364675). |
| A new cluster's first second | In 11 other runs, some on slow hosts, a quarter of its refusals took over 0.5 s. A few outcomes took just over 1 s. |
| Long calls are refused on an idle cluster | Of sixteen at the gas cap that read cold keys, one or none ran, in five tries. Four at once all run. |
| Bystanders' p99 of 100 ms in every window | `long-calls.toml` at 4,000 to 6,000 tx/s had 91, 91 and 180 ms. `bots.toml`, `stampede.toml` and `v3-rush.toml` at a fifth of their size or less had 160 to 260. All roles share eight cores here, so this does not judge separate machines. |

On saturated machines, a surge to 60,000 tx/s had outcomes of up to 2.8 s, and surges with faults up to 14 s. One precompile transaction at the gas cap still takes up to 1.6 s.

### Changed tests

| Test | Verdict |
|---|---|
| The judge's excuse of a refused resend | Stricter: only an earlier refusal of a pending transaction excuses it. One that is shared within 100 ms still does. |
| Five tests of a gateway's refusals after a takeover | As strict, for the new rule. |
| `a_redo_drops_what_has_become_far_costlier_…` | Looser. No test now requires the drop of a transaction that turns costly without cold reads. |
| The builder simulation's judge | Stricter on signers and timestamps. Looser on order: it lets signers pass each other in any redo, even one that is on schedule. |
| `only_rounds_at_its_turn_…`, `…never_gets_through_…` | Removed with the old queue. `passes.rs` tests its own drops, but not the fifth audit's wrong ones. |
| The engine's random comparisons | Wider, but they fix the schedule on or off. The default, which switches, is not among them. |
| `a_store_of_other_shards_is_refused` | Removed, since shards now move. `moves.rs` expects that error in another case. |

Not tested here: separate machines, power cuts, S3, zones, revoked keys, rolling upgrades, and lookups that miss a chain node's cache of the archived index.

## The eighth audit, of 57c4a82: forecasts and the first deadline

**Nothing final was lost, changed or half applied in 16.6 million replayed transactions. No node crashed or hung, and verifiers rejected records only in runs
with planted lies. Promise 10 held. Promise 8's time limits are broken much as before, and in one more case.**

We repeated the seventh audit with fresh seeds, and its failed jobs too: 96 runs, each once, on 24 machines of 8 cores, for 30 core-hours.
Of 53 takeovers, the median took 0.76 s and the slowest 1.4 s. Moving shards, restores and the upgrade from 0.1.0 held again.

Five runs of `mint.toml`, at up to 25,000 tx/s, and six sets of random stack programs agreed with stock revm. So did twenty runs of a new workload: random sales and
factories, whose counters steer keys and `CREATE`, and now and then revert or skip. No metric counts forecasts, so we do not know how many of those results came from one.

| Fault | At c56859b | At 57c4a82 |
|---|---|---|
| The slow redo (seeds 234436670, 1370571317) | 37 and 38 s, with 174 and 202 `silently-dropped` | 37 and 38 s, with 186 and 167. The second ran without calls between contracts this time. A fresh seed took 23 s, with 107. |
| Late refusals in a redo | Up to 8.4 s | Up to 8.3 s. Two runs of repeated reorgs at 4,000 tx/s now pass, but `pile-up.toml` fails at 15% and 25% of its size, and `mint.toml` in a redo of 4.6 s. |
| Late refusals with no fault (seed 1576364675) | 37% refused, a quarter of them after 630 ms | The same |
| The first second of `bots.toml` at 15% | Late refusals | Late refusals in one of two runs. No outcome took over 0.72 s. |
| Sixteen long calls to an idle cluster | One or none ran | None ran, in five tries. Four at once all run. |
| Bystanders' worst p99 in `bots.toml`, `stampede.toml` and `v3-rush.toml` | 160 to 260 ms | 89 to 190 ms |

`pile-up.toml` at 25% also had 47 outcomes over 1 s away from its faults, on a machine that was saturated for 22 s. One call that chases cold keys was refused after 1.3 s.

**The new case is older than forecasts.** The random sales and factories overload an idle machine at 8,000 tx/s, and outcomes are then late with no fault.
At seed 1569670314, 33,165 of 160,000 sends had a late outcome, of up to 2.5 s, and at 3,000 tx/s none did. Five runs repeated on c56859b all had late outcomes too, two more and three fewer.
Seed 444284855 served only 1,400 of 12,000 tx/s, and a redo of seed 1393217898 took 25 s. Many refusals are for `cold_reads`, so the cause is probably the slow redo's:
each key is known only once the counter is. We did not confirm that.

### Changed tests

These verdicts come from reading the changes.

| Change | Verdict |
|---|---|
| d7cddb9: a planted half call may outlast a reorg that began before it | The alarm was false: that reorg need not remove the lie. Final reads, and runs with no planted half call, are judged as before. The excuse is wider than it need be: it lasts until the second fork, whatever caused that and however late. It also applies if an earlier reorg left no fork of its own. |
| c09ddf9: a redo drops long calls and spares patient ones | It again requires the drop of a transaction that turns costly without cold reads. The patient case tests only the count of setbacks, not a whole redo. Two random seeds in 16 use the default scheduling, but nothing requires that they switch. The builder simulation's judge is still loose on order. |

The seventh audit's untested subjects are still untested.
