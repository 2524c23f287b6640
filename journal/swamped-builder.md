# A surge that swamps the builder

## The problem

Two runs of the simulation changed their verdicts with any change in timing.

- **A slowed builder** (`flotilla-sim 0..4 --provoke K44`) serves about 8 transactions a second and is offered 800. In one seed 1,274 sends waited up to 5.2 s.
- **Seed 68** has a blackout in a surge, under a low gas limit. Sends that it left in doubt got their receipts after 10.3 s.

We logged each gateway's windows four times a second, and each slow turn, batch and commit of the builder (not kept).

No design can answer every send in time on any machine, since only the log can decide a frame. The best is to let in only what comes before the overload can be seen, and to answer that at its deadline.

## Causes and changes

| Cause | Change |
|---|---|
| Windows followed only the builder's reports. Its backlog stood before the pool and behind it, so it reported waits of 83 ms while commits took 700. And a silent builder froze the windows, open. One gateway admitted for 2 s | The builder also reports what its intake and its oldest frame are taking. The gateway adds the silence and its own lag. Past 400 ms it takes only three times its usual load, and 64 sends besides |
| The builder took its own slowness for a stall of the log, which tripled its deadline and the wait at which windows shut | Not while it is slow to read gateways too |
| Decoding starved its heartbeats, so it lost the epoch, three times in one seed. Each time its refusals were lost, and the next builder got the whole backlog, which by then had a new deadline | After a takeover in overload, the gateway itself refuses what is past its deadline |
| Refusals at the deadline freed their places, and the surge filled them at once | Such a place is taken away |
| A window that served under one send a second was lifted after half a second | Not while it refuses sends and the path is slow |
| In seed 68, resends came in any order, so the window filled with early nonces. It grew by about 80 places a second, for 3 s, beside an idle builder | Each refusal beside an idle line, with a prompt path, adds part of a place: an eighth after 80 ms, and a whole one after 250 |
| In seed 24 the log stalled for 4 s, and refusals at the deadline waited behind its frames | A refusal for load waits only for a frame that holds its sender's nonce |
| There too, a gateway that was cut off kept sends that it had not forwarded for up to 9 s | They have the deadline near a fault, 1.7 s |

## Results

Each cell has the late outcomes, and the time within which three quarters of the first second's refusals came. Every build gives a seed another run, so these are samples. The first six changes were not measured apart.

| Build | Seed 0 | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|
| Before | 459; 2.0 s | 3; 0.6 s | 1,274; 1.5 s | 150; 3.8 s |
| Before, another build | 450; 1.4 s | | 142; 2.5 s | 1,246; 3.3 s |
| The first six but the second, with 32 sends besides | 231; 0.9 s | 0; 0.6 s | 86; 1.2 s | 100; 1.7 s |
| The first six | 307; 1.2 s | 437; 1.4 s | 89; 1.7 s | 176; 1.5 s |
| All eight | 19; 0.8 s | 257; 1.1 s | 80; 1.2 s | 51; 1.0 s |

So K44 stays open for a surge's first second. What has gone is the backlog that lasted as long as the surge.

In seed 68 we first let a full window double every 70 ms once its line had been idle for 200. But resends come in bursts, so the window was seldom full at a report, and a new slot's gas took up to 1 s to be used. Counting refusals took 0.75 s at most, in one run each.

Seeds 0 to 127 failed once with the first six changes (seed 24), and not at all with all eight. Nor did any of 122 fresh seeds.

## Flat out on real processes

These changes **show no gain** there. Release builds ran `tidewater.toml` with 200,000 users, every role on the same 16 cores, at a load average of 80 to 130. Other work decided more than the build did.
The newer one had the first six changes, families of lanes, and some sampling of waits.

| Offered | 07b100f5: final tx/s; violations | After |
|---|---|---|
| 60,000, a quarter of an hour apart | 31,400; 25,649 | 44,200; 0 |
| 70,000, in turn | 35,300; 0 and 31,200; 1 | 26,100; 422 |

We had guessed that receipts queued for their sockets. That took under 15 ms on average. Nearly all of the wait, 110 to 340 ms, lay between admission and the frame's arrival, and the pool swung between empty and 7,000.
One run steered by the sum of the stages' waits and by the time to commit, and never rested a socket that had a backlog (not kept). It served 26,500 of 60,000, with no shorter waits.

## Options that were not built

| Option | Why not |
|---|---|
| Steer windows by the whole wait for a receipt | A log that is merely distant would shrink them to nothing |
| Shut them when the oldest send has had no answer for 300 ms | Every takeover would refuse sends, and so would a batch of early nonces |
| Take 300 ms and 32 sends for a surge | It would bring the first second nearer its limit. But a new gateway has no usual load, so a cold start on a busy machine would be refused sooner |

## Costs

- A gateway that had been idle takes only 64 sends during a takeover or an election, beyond those of its first 450 ms.
- In an outage of over 1.7 s, sends that no builder was given are refused. They used to wait, and most were then served.

## What is left

Seed 68's gas limit has room for about 670 transactions a slot, and one gateway alone was sent 1,300 again after the blackout. Some are still being refused when their clients give up, 10.3 to 11.5 s after it.
`check` passes a send in doubt whose last attempt is refused, and fails one whose last attempt is served. So that seed can still fail.
