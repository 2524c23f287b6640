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
