# The full size, with shares and the stream

## The rehearsal's question

Do coded shares, the window and the builder's turns hold `tidewater.toml`'s conditions at 40,000 with 512 chain nodes, when the builder's link is capped at 450 Mbit/s? If not, which stage makes the p99? Voters now copy twice as much, and none of this has met more than two chain nodes on real links. One machine cannot say, since 512 nodes and their links need more than its 32 cores. The cluster is that of [the last rehearsal](capped-rehearsal.md).

## The first rehearsal: a slow leader makes the wait

It was of 0f9468a4, which has shares but no stream, on 26 shared VMs with 164 cores, and cost 30 core-hours. **It missed.** A bare upload of 57 KB took 2 ms at the median and 24 at the p99. The hosts withheld as much CPU as three of the gateways used, and twice what one voter did. Each row is one unchecked run, as one of two generators saw it.

| Offered | Receipt p50, by window | p99 | Refused |
|---|---|---|---|
| 40,000 from cold, capped | 45 to 88 ms | 137 to 308 | 2,730 of a million, in the first window |
| The same, 40 s later | 64 to 104 | 165 to 359 | 581, likewise |
| 100,000, uncapped | 117 to 241 | | 5% |

- **That voter was the leader, and kept its job.** Its pauses of 30 ms are under the 50 that make a leader give way. Ordering took 11 to 47 ms of a commit's 20 to 57.
- A cold read took 10 ms, of which the chain node's own work was 0.15. Two million transactions made 2.7 million `shard.read` messages.
- At 100,000 a frame took 36 ms to execute and 11 to encode, while three of the builder's eight cores were idle.

The first start was lost to the script, which started the voters before the archive's server. An empty log rightly stops if it cannot check its archive.

## The second rehearsal's question

Does the [stream](stream.md) shorten the commit on real links, enough to keep? And do the conditions then hold with 512 chain nodes and a capped builder? The cluster is as before, with a few spare machines, so that those whose hosts withhold most can be left out.

### Its answer: keep the stream, and the hosts decide the rest

It was of a merge of the day's work, on 30 VMs with 196 cores, and cost 51 core-hours. A bare upload took 2.5 and 9.5 ms. The voters took turns with a build that never opens a stream, while all other nodes ran on. No run was checked.

With the leader stopped for 30 ms of every 60, as the first rehearsal's nearly was, at 20,000 tx/s for 15 s:

| ms | With the stream | Without |
|---|---|---|
| Receipt p50 | 22, 25, 28 | 64, 51, 40 |
| p99 | 71, 88, 102 | 166, 165, 96 |
| From execution to commit | 8, 11, 12 | 41, 29, 26 |

With a healthy leader, **no gain could be seen.** At 40,000, each build's quietest window had a commit of 14 ms, a p50 of 30 to 34, and a p99 of 78 to 84.

**The conditions were missed in all but those two of 17 windows.** The builder's host, among the quietest at the start, later withheld 40 to 60% of its cores. The p50 was then 90 to 297 ms, and one run refused 9%. The run from cold began before 26 chain nodes had their shards, and refused 1%. The other three refused none. The cap itself did no harm, so the full size went ahead without a pass.

## The full size's question

With 64 chains of 50 GB on 512 machines, do the conditions hold at 40,000 for ten minutes, and which stage makes the p99? Do the three failures pass `check` while a voter and a chain machine have no power, and what do they refuse? No smaller cluster holds that state.

## Its answer: nothing is refused, and the p99 still misses

It was of 097eb6e0, and cost 286 core-hours. Only 500 VMs were to be had, so 478 one-core machines held the chains, with 12.5 to 15.6 GB each. Chains had 16 shards, and chain 7 had 32. The fourteen other nodes took the quietest of eighteen 8-core machines, which makes 590 cores without the archive's 6. A bare upload took 2.9 and 12.4 ms. One history covers 637 calm seconds from cold, and then the faults.

| | This run | [The last](full-size.md#the-second-run) |
|---|---|---|
| Refused, of 30 million | **None** | About 157,000 |
| Median receipt, by calm window | 23 to 34 ms | 44 to 80 |
| Windows with a class's p99 over 100 ms | **23 of 60** | 26 |
| That p99, in the median window and the worst | 86 and **543** ms | |
| First receipt after a kill; a pause | 0.16 s; 0.29 s | 1.30; 0.50 |
| Redone | 398,357 in 4.0 s | 382,347 in 5.8 |
| Recovered from the reorg | **9.3 s** | |
| Violations | **One outcome took 1,032 ms** | None |
| CPU a transaction: builders, gateways, log, chain nodes | 85, 122, 128, 523 µs | |

A voter and a chain machine had no power during the three failures. Only the voter's disk dropped its unsynced writes. The check skips state roots at this size. Afterwards, unchecked, 100,000 a second for 40 s had 0.5% refused, all in the first 20 s, with a p50 of 59 to 100 ms and a p99 of 128 at best.

### The p99 has moved to the gateways

These are medians of each stage's mean on its slowest node, in ms:

| Windows whose p99 was | Up to 100 ms | 100 to 250 | Over 250 |
|---|---|---|---|
| In the builder, before execution | 7.0 | 8.0 | 7.7 |
| From execution to commit | 12.6 | 11.7 | 12.2 |
| In a gateway, before the builder | 0.7 | 1.5 | **7.6** |
| A gateway's wait for a frame's body | 0.4 | 0.9 | **6.2** |

So the commit no longer follows the voters' hosts, though those withheld up to half of two voters' cores. The five worst windows each had one of two gateways stalled, whose hosts withheld 21 and 28% on average, and about 60% at worst. A client stays with its gateway, so a quarter of the sends wait. That these stalls are wholly the hosts' is likely, and not shown: such a gateway needs only 1.4 of its 8 cores.

### Not explained

- After the reorg, one sending gateway gave sends their receipts 4 s after the redo had ended. [A likely cause](bugs/N1070-late-voters-rank-with-a-dead-one.md) has since been fixed.
- Receipts paused for 0.6 s when the voter lost power, though it did not lead. [That did not repeat](shared-entries.md#a-pause-that-did-not-repeat).

### Mistakes

`plan` gave 26 of the 478 machines twice the others' share, which their disks could not hold. The shards were spread by editing the config (N1071).
