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
