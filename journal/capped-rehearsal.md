# The capped rehearsal

## The question
Does the redesigned traffic hold `tidewater.toml`'s conditions at 40,000 with 512 chain nodes, when the builder's link is capped at 450 Mbit/s? If not, which stage makes the p99? And does CUBIC beat BBR there?

One machine cannot answer that. It counts bytes and packets exactly, but 512 nodes and their links need more than its 32 cores, so its waits say nothing. The three clusters below took 103 core-hours in all. The smallest cluster that showed 0.3.0's collapse had 148 cores.

## The set-up
Two builders, four gateways (two full), five voters and one generator had 8 cores each. Three verifiers had 4, and eight machines of 6 cores ran 64 chain nodes each, with 50 MB of filler a chain. That is the earlier rehearsal plus a standby. All were shared VMs with AVX-512 IFMA, whose traffic crosses tunnels. A bare TCP upload of 57 KB from the builder to a log node took 4.6 and 5.5 ms at the median, and 14 and 9 at the p99, on the two clusters.

## Runs on the way
Each is one unchecked run of 40 s with no archive. The waits are of the three windows after the first.

| Build | p50, ms | Worst class's p99, ms | Refused, of 1.6 million | Builder's output; log's, over the frames | Builder's packets a second | Chain nodes' cores |
|---|---|---|---|---|---|---|
| 0.3.0, second cluster | 648, 880, 181 | Over 1% refused | 209,437 | | | |
| Relays, shards' own keys and no rounds, first cluster | 66, 63, 62 | 104, 96, 94 | 0 | 1.36; 11.1 | 5,900 | 12.3 |
| 82faea5, second cluster | 62, 57, 60 | 92, 90, 102 | 465, in the first second | 1.36; 9.2 | 4,900 | 13.0 |
| The same with CUBIC, after a restart | 61, 58, 56 | 103, 89, 88 | 0 | 1.36; 9.2 | | |

CUBIC made no difference here, so nodes leave the congestion control alone. BBR fell apart only on the large network, at five times the builder's present traffic.

82faea5 added pushed commits, own entries, a shorter gather for cold keys and the end of the batching timers, and gained almost nothing. The stages show why, as p50 and p99 in ms:

| Stage | First cluster | 82faea5 |
|---|---|---|
| In the gateway, before the builder | 3.3, 9 | **7.5,** 11 |
| Held for cold keys, which over half of all transactions are | 21, 45 | 13, 27 |
| From arrival at the builder to execution | 25, 55 | 18, 40 |
| Upload | 11, 20 | 11, 28 |
| Ordering | 7, 14 | 9, 18 |
| From execution to commit | 24, 40 | 27, 48 |

**"Batch only while the next stage is busy" is wrong if busy means that a reply is owed.** On loopback that costs nothing. Here it cost half a round trip or more at each of three stages, about 17 ms in all. The p99 was the sum of ordinary stages, not a burst at the seal.

## The answer
45ce781 paces those stages by a least gap, with several requests in flight. On a third cluster (bare upload 5.3 and 9.2 ms), with an S3 archive on two more cores, **it held the conditions for the workload's 120 s.** That is one run, and not the ten minutes that the full size needs.

| | |
|---|---|
| Receipt p50, by window | 46 to 53 ms |
| Worst class's p99, by window | 229 ms in the first, and then 71 to 84 |
| Refused; violations | 0 of 4.8 million; 0, with all 5,696 roots compared |
| Stages, p50 and p99 | Gateway 3 and 4; arrival to execution 10 and 27; execution to commit 27 and 43 |
| The builder's output | 1.31 times its frames |
| The log's output | 10.1 times, with the archiver's reads. Its uploads to S3, about 1 more, are not counted |
| The builder's packets a second | 5,800 to 6,100, and 350 when idle |
| Chain nodes | 12.3 cores |

Two more runs followed on the same nodes, unchecked.

- **A reorg of 314,822, still capped,** was redone in 4.1 s. The first new receipt came after 3.8 s, clients had recovered after 6.2 s, and 33,414 sends were refused.
- **100,000 a second for 30 s, uncapped,** gave 98,919, with a p50 of 86 to 100 ms. It refused 22,666, in three spells of a few seconds. The builder used 4.7 cores, and transactions waited up to 590 ms for its loop. Its cache was growing, which is a guess at the cause.

**Not explained:** the reorg's run began after two idle minutes, in which `check` read every record. In its first 14 s, long before the reorg, receipts stalled for about 550 ms once a slot, and 384 sends were refused. No stage's timer showed it, so it may lie between the commit and the client. Find that before the full size.

The commit is now over half of the wait, and every hop is slower at full size. So the next gains are overlapping the upload with the ordering, and fewer cold keys.

## Mistakes
Five runs were lost to the scripts. Voters rightly refused to start on empty disks in a directory that had run before. A limit of 70 s was too short for genesis on 512 nodes, twice. And after one restart a voter never listened, which cost two. Its last line was not kept, so the cause is unknown: the script did not wait for the old process to end. That outage did show 512 chain nodes dialling a dead voter 12,000 times a second, which is now a quarter of a second apart for each.
