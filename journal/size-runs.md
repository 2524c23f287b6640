# Two steps toward the full size

All 64 chains at 50 GB cost 11 core-hours a minute, so we tried its two halves apart: the node count with small state, and one chain at its real size.
`docs/performance.md` at `02d2c3d` has the results. No code was changed for these runs.

## 512 chain nodes: the seal is the tail

Eight 8-core machines ran 64 chain nodes each, at 40,000 tx/s (`c56859b`). Every window after the warm-up missed 100 ms. Nearly all of the slowest receipts
were at the same point in their slots, so we read the builder's timers every 250 ms and averaged them by that point, over 30 s.

| Means, in ms | Rest of the slot | After a seal, 3-core voters | After a seal, 8-core voters |
|---|---|---|---|
| Commit | 18 to 26 | 39 | 24 |
| Ordering, within it | 6 to 13 | 17 | 9 |
| Before execution | 9 to 14 | 22 | 27 |
| Cold read, within it | 4 to 6 | 11 | 13 |

The middle column is from a short unchecked load on the first run's cluster. So there are two causes.

- **The log.** Each of a chain's eight holders reads its whole block, so five log nodes sent 226 MB/s for 17 MB/s of frames. The 3-core leader was 61% busy on average.
  With three 8-core voters most of the rise in commits went. That run also had no standby builder, so it is not a clean comparison.
- **Cold reads.** They take twice as long while chain nodes apply a record. Here 64 processes do that at once on eight cores and one link, and some are relays.
  Separate machines may not show it, and we did not separate CPU from the link.

As a control, the first layout ran 134 chain nodes: whole chains, and chain 7 in four shards. Chain nodes' CPU fell from 428 µs a transaction to 197, the log's traffic to 127 MB/s,
and the p99 of the whole run from 148 ms to 84. Four windows still missed, and we did not trace them. In all three runs, hosts withheld 6 to 12% of a generator's CPU.

Not tried: a slower pace for the log's bulk reads, which reach their cap of 250 MB/s here, and sending a holder only its own shards' part of a block.

## One chain at 50 GB

This was the first run at size since [shards could move](moving-shards.md) (`55e93a2`). Chain machines had two cores, and a file in memory took all but 4 GiB.
The hosts may still have cached their disks: a chain node's median read took 0.6 ms. No node warned during the loads.

- **A pass takes longer than we planned.** Compaction began after 240 s, and 18 minutes of load rewrote the state only about twice. So we added six minutes at 30,000.
  By then the six nodes that were left alone had each rewritten 47 GB (`flotilla_chain_table_bytes_written_total`), and their logs show each of their 64 tablets written three to five times.
- **Dependent reads got slower as their phase went on,** from a p99 of 56 ms to 108. The lists were written in the first 150 s, and at first the builder still had them.
  Its misses rose from none to four a walk, which is every link. Only the last 40 s measure what we meant to.
- **The builder's memory looked like a leak.** It rose steadily for 16 minutes, by 2.7 GiB for a cache of 2. It then levelled off at 3.9 GiB.
- **The wiped node copied at 60 MB/s,** from its one other holder. Meanwhile the slowest node took up to 1.1 s to apply a slot, against 0.4.
- **The first start failed,** because our script started the log before the archive. The voters stopped and said why, as they should.

Tables this large are read with system calls, so only the runs with small state used the memory map. No snapshot came due. The checker compared every write, but with this much
cold state it skips the roots, which only the verifiers checked.
