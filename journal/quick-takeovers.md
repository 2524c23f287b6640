# A takeover in under 0.3 s

This follows [builder failover](failover.md).

## The problem

A standby waited until the log's leader had heard nothing for 400 ms, and learned of that up to 100 ms late. In the simulator the rest of a takeover took only about 30 ms. So the wait was nearly all detection.

## How noisy is a noisy host?

We logged the gaps between pulses, which builders send each other every 20 ms. A cluster served 300 tx/s for 15 minutes, as a development build on four cores that simulations and tests also used. The machine's load average was 50 to 260, on 32 cores. It was so starved that 822 outcomes were late.

| Gap over, in ms | 30 | 40 | 60 | 100 | The longest |
|---|---|---|---|---|---|
| The active builder's, of about 45,000 | 350 | 89 | 10 | 0 | 71 ms |
| The standby's | 882 | 140 | 13 | 0 | 97 ms |

There was no false alarm. But Linux favours a thread that mostly sleeps, and a hypervisor that takes a core away does not. So the limit is over twice the longest gap seen here, and it follows what each standby sees.

## The choice

| Option | Verdict |
|---|---|
| **The builder's connection closes, and its port then refuses** | Built. It is definite but for a firewall that rejects, which can cause one takeover: the sign counts only if the link worked during that epoch |
| **Pulses stop for 220 ms or three times the longest recent gap, and the log agrees** | Built |
| A closed connection alone | A reset connection would depose a healthy builder |
| 150 ms of the log's count alone | A new leader starts that count at 200 ms, so each election would cause a takeover. Nor could it tell a quiet host from a noisy one |
| More frequent heartbeats through the log | Each is an entry and a sync on every voter |

Pulses share the notices' stream. So a standby that sees the connection close has read the dead builder's last notices, for which it used to have 400 ms.

## Results

The simulator's calm cluster at 1,000 tx/s, seeds 1 to 3, in simulated ms. Nothing was refused in any run.

| Fault | Gap in receipts, before | After | Longest wait, before | After |
|---|---|---|---|---|
| Kill | 490, 433, 425 | 32, 27, 31 | 522, 459, 455 | 53, 50, 43 |
| Pause | 490, 432, 430 | 232, 230, 228 | 516, 460, 451 | 253, 253, 248 |

One run of real processes with trials, at 4,000 tx/s as a development build on that crowded machine, took 127 ms after a kill and 327 after a pause.

## A warm standby

A standby had the keys and the programs, but **its scouts were untrained.** A scout learns a contract's code and a pool's tokens only by asking, and a standby's were never run. So a new builder's first calls had only their named keys fetched.
They now predict each sample that it rehearses, five times a second instead of twice. A test shows the first batch predicted with that and not without. Its gain in time was not measured.

**Previews were not built.** Gateways were to show a standby what they hold after 60 ms of silence.

- After a kill the takeover is over by then. After a pause they could save one round of cold reads, which is under 20 ms of 250.
- To save even that, a standby must predict keys for transactions that no builder has survived. One that crashes a scout would then stop both builders after a false alarm, and 60 ms was passed ten times in these 15 minutes.
- Fetching only the keys that a transaction names is safe, but a call that lacks any other waits just as long.

## Left

A gateway that is down still adds 300 ms to a takeover, since the builder waits for it to [name its suspects](naming-suspects.md).
