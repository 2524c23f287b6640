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
