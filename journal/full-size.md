# The full size

## The question
With 64 chains of 50 GB on 512 machines of one core, does `tidewater.toml` meet its conditions at 40,000? If not, which stage makes the p99, and how much of that is the bare network's? What do the three failures cost there, and what is the highest rate?

The [rehearsal](capped-rehearsal.md) cannot say. Its state fitted in memory, its tries were shallow, and 64 chain nodes shared each machine's links. The state needs 6.4 TB of disk, and a machine has 32 GiB, so no smaller cluster holds it.

## The first run
It was of 734448e3, on 532 shared VMs with 662 cores and AVX-512 IFMA. SeaweedFS on six cores was the archive. Two generators sent, and two checkers followed from the log. A bare upload of 78 KB took 4.3 ms at the median and 11.4 at the p99. It cost 448 core-hours, of which about 70 went on loads that never began and 40 on a check that never ended.

| Run | Result |
|---|---|
| 40,000 for 50 s, from cold | The conditions held. 731 sends to the hot pool were refused in the first second. |
| **40,000 for 630 s, checked** | None refused of 25.2 million, and no violation. The p50 was 42 to 70 ms by window. **The worst class's p99 was 73 to 142 ms, and over 100 in 24 of 60 windows.** |
| The three failures, while a chain machine and a voter had lost power | Takeovers gave a receipt in 0.76 and 0.54 s, and refused 11,138 and 2,576. 381,713 were redone in 4.4 s, with 53,164 refused. Its check was stopped. |
| 60,000, 80,000, 100,000 and 125,000 for 20 s each, unchecked | 0, 0, 1.8% and 7.6% refused, with a p50 of 58, 67, 100 and 140 ms. |

Only the voter's disk dropped its unsynced writes: 12 GB of state does not fit the volume that can.

### The archive fell behind, and stayed there
No figure in the report showed it. `status` did, afterwards: 208 slots behind. The archive's server had been sending 178 MB/s, ten times the records, and each log node taking 33 MB/s of that on the link that carries frames.

A log node deletes a segment only if its records were read back in the last 30 s, and else reads them again. The comment said that on a busy network the archiver's own check is recent enough. But a segment also has the listings of slots that became final while it was open, so it spans eight slots, and goes 32 s after the first of them. So every node read every record again, nearly three times over. After four minutes the server slowed, and from then on more checks were too old. The rehearsal had the same traffic, and nobody looked at what log nodes received.

A check now counts for five minutes. The scrub's 8 MiB/s a voter stays.

### The p99
Windows that missed followed the log's machines. Their hosts withheld up to 2.8 of 8 cores, and the slowest bare round trip between two of them in 40 s went from 20 ms to over 60. The mean upload went from 12 ms to 22, and the commit from 27 to 45. Three holders of three must answer, and a frame waits for those before it. Cold reads took 13 to 18 ms throughout, on chain nodes that were 7% busy.

The rehearsal's stall after an idle spell did not return, in four starts after idle spells of 25 s to 7 minutes. In that rehearsal the generator's machine retransmitted about seven times as much as a gateway or the builder during just those 14 s, so its link is the likely cause. That is not proved.

### Mistakes
- A generator needs a minute to fetch nonces for a long run. It was given 20 s, and nobody looked for five minutes.
- Two generators that fetched nonces at once overloaded a gateway, and one gave up. They now ask again.
- `check` reads records a second time for signers that its history does not vouch for. So a short run after a long one read 11 GB from the overloaded archive. Use one history, or put the short run first.

## The second run
The question: with the archive's reads cut, a spare holder and a shorter gather for cold keys, do the conditions hold, does the archive keep up, and do the three failures pass `check`? One history covers 630 calm seconds and then the faults.

It was of 64430081, on 531 other VMs, where a bare upload took 5.4 and 13.9 ms. It cost 279 core-hours.

- **`check` found no violation** in 30 million transactions, faults and power cuts included.
- **The archive kept up,** and sent 57 to 75 MB/s.
- **The conditions were missed again,** in 26 of 60 windows. Five of those refused 7,451 sends in all, where the first run refused none.
- Takeovers gave a receipt in 1.30 and 0.50 s, and refused 28,389 and 11,374. The redo of 382,347 took 5.8 s, and refused 110,052. All but one of those is worse.

The mean upload stayed at 11 to 15 ms, and a cold read fell to 11 to 14. But the builder's loop was 62 to 72% busy, a frame's execution took 2.4 to 3.2 ms where it had taken about 2, and the builder sent 11,000 packets a second instead of 7,500. The machines differ, but [runs on the same machines](ceiling-on-machines.md) also show a slower builder. That is the next thing to fix.

## The release, at a quarter of the size
Only 101 core-hours of rented machines were left, and starting the full size and making its state takes about that. The largest cluster that can run the same ten minutes and the same faults has 64 chains of 12.5 GB. It keeps two copies, eight shards a chain, five voters, the archive and 12.5 GB on most chain machines.

The question: does the release meet the conditions there, and what do the three failures cost on real links now that the redo has changed?

It was of 2ac4565c, on 163 VMs with 248 cores, and cost 90 core-hours. Chains 7 and 1 had 20 of the 144 chain machines. Gateways and voters had 6 cores, and verifiers 4. A bare upload took 3.9 and 7.8 ms, so **these hosts were quieter than the first two runs', and the better waits cannot be credited to the code.** The generators' merged report was not kept, so these figures are from its printed summary and the nodes' metrics.

- **`check` found no violation** in 29.8 million transactions, with the three failures and power cuts of a chain machine and a voter. The archive kept up.
- **The conditions were missed in 3 of 60 windows,** the first three after warm-up, with 104, 104 and 115 ms. The other 57 had 61 to 99. The p50 fell from 51 ms to 32 as the run went on, probably as the builder's cache filled. 1,788 sends were refused in the first 10 s, and none in the next 650.
- Takeovers gave a receipt in 1.27 and 0.58 s, and refused 50,862 and 4,719. In the first, the successor had its epoch within a second, and then began with 52,000 waiting and about 13,000 cold misses.
- **The redo of 381,033 took 6.1 s,** and refused 154,668. Clients had recovered after 8.0 s. The builder's loop was busy throughout, at 58,000 to 86,000 tx/s, and had at most 6 frames unconfirmed. So the builder's CPU limits it, and no longer the log.

| A final transaction, whole run | Result | Aim |
|---|---|---|
| The builder's output, over the record's 441 bytes | 1.24 | 1.6 |
| The log's, likewise | 11.9 | 10 |
| The builder's packets a second, when calm | 10,000 | 4,000 |
| Chain nodes' CPU, in cores | 14, or 29 with their machines' networking | 12 |
