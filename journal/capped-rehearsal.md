# The capped rehearsal

## The question
Does the redesigned traffic hold `tidewater.toml`'s conditions at 40,000 with 512 chain nodes, when the builder's link is capped at 450 Mbit/s? If not, which stage makes the p99? And does CUBIC beat BBR there?

One machine cannot answer that. It counts bytes and packets exactly, but 512 nodes and their links need more than its 32 cores, so its waits say nothing. The smallest cluster that showed 0.3.0's collapse had 148 cores.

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

## Mistakes
Five runs were lost to the scripts. Voters rightly refused to start on empty disks in a directory that had run before. A limit of 70 s was too short for genesis on 512 nodes, twice. And after one restart a voter never listened, which cost two. Its last line was not kept, so the cause is unknown: the script did not wait for the old process to end. That outage did show 512 chain nodes dialling a dead voter 12,000 times a second, which is now a quarter of a second apart for each.
