# The new send path on separate machines

## The question

Do the shares, the builder's turns, the ordered stream and the window shorten a receipt's wait on real links, and what rate do they reach there? One machine cannot say. On loopback a hop is free, and the shares trade fewer hops for half as many bytes again. The whole cluster also fills 32 cores near 100,000 tx/s, which hides the builder's own limit.

The smallest cluster with five voters, a standby and a builder of 8 cores has 14 machines and 84 cores.

## The answer: no gain shown, on hosts too noisy to show one

Two builders, two gateways, two verifiers and one generator had 8 cores each, and five voters and two chain nodes had 4. State was small, and there was no archive. The cluster took 28 core-hours.

**The hosts withheld 0.5 to 1.3 times as much CPU as most machines used,** and nodes saw pauses of 30 to 60 ms. A bare upload of 57 KB took 3.2 ms at the median and 15.5 at the p99, before the first run. 0.5.0 took 60 to 119 ms here, and 36 to 56 on earlier machines of this kind. One gateway's machine, which lost 42% of its time, was replaced after the second run.

The builds took turns, each on a fresh network, at 40,000 tx/s for 30 s. The new one is 73498b84, and had one more run between the first two pairs, with a p50 of 94 ms.

| | New | 0.5.0 |
|---|---|---|
| Outcome p50, ms | 64, 143, 87 | 69, 119, 60 |
| p99 | 216, 334, 281 | 240, 314, 302 |
| Refused, nearly all in the first 10 s | 9,666; 8,197; 11,724 | 1,736; 10,602; 12,726 |
| From execution to commit, last 10 s, ms | 27, 68, 58 | 29, 74, 25 |
| A frame's execution | 5, 15, 10 | 2, 7, 2 |
| The builders' µs a transaction | 85, 76, 75 | 75, 70, 74 |
| The log's | 76, 62, 74 | 61, 51, 61 |
| The log's bytes sent, first pair | 5,905 | 3,815 |

One run of each followed, with a builder killed at about 10 s and a reorg of three slots at 23.5 s.

| | New | 0.5.0 |
|---|---|---|
| Refused around the takeover | None | 18,993 |
| Redone, s | 4.5 | 4.7 |
| Refused after the reorg | 61,872 | 65,814 |

`check` replayed that run of the new build, and found nothing wrong or lost. It had 1,702 late outcomes, of which the first were just after the kill, which was not marked as a fault. Its refusals after the reorg took up to 7 s.

## What it does show

- **The log costs a fifth more CPU and half as many bytes again,** in every pair.
- **A frame's execution takes two to five times as long,** in every pair. One core now runs what several shared. That may cancel what the shares save at this rate, and it grows with the frame, which a slow commit makes larger. Smaller frames while workers are idle have not been tried.
- **A step from nothing to 40,000 still refuses about 10,000,** for `execution`, while the cache and the programs are cold.

## Mistakes

The overload runs measured the wrong thing. One generator offered 170,000 through two gateways, whose own links then took seconds: the median outcome took 1.6 s in the new build and 8.1 s in 0.5.0, with the builders under half busy. So the builder's limit on such machines is still unknown. Use three generators and six gateways, as [before](ceiling-on-machines.md).

Stolen time should have been read before the first run, and the cluster given back then.
