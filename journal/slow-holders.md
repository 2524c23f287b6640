# Slow holders, and the commit's chain of waits

## The problem

At full size the worst class's p99 was over 100 ms in 23 of 60 windows. The misses followed log hosts that lost one to three cores to their neighbours. Then the mean upload went from 12 to 22 ms,
and the commit from 27 to 45. Of that, 8 to 10 ms was waiting for earlier frames. With five voters all three holders must answer, so three frames in five waited for any one slow node, and the rest for those.

A round trip there took 2 ms, and a bare upload of 78 KB 4.3. Seven hops, two crossings of the body and two syncs then make a floor near 14 ms, or 11 in thirds.

## What was tried

All figures are from `examples/append -- links 15 6 20 5 3 8 70 56`, on [the same simulated links](relays-and-pushes.md) as before. The last column adds a random delay, of 5 ms on average, to each message of one node that does not lead.
Cells are p50 / p99 in ms from append to follower, and each is one run. Repeats differed by 1 ms at the p50 and 5 at the p99.

| | Calm | Mild | Rough | Mild, one slow node | Copying |
|---|---|---|---|---|---|
| Before | 17 / 21 | 22 / 51 | 32 / 75 | 32 / 60 | 2.1 |
| Thirds from 48 KiB, if they were lately sooner | 14 / 20 | 20 / 52 | 32 / 74 | 33 / 63 | 2.1 |
| A spare fourth node | 17 / 21 | 22 / 52 | 28 / 71 | 24 / 51 | 3.1 |
| Passing over slow nodes | 17 / 21 | 22 / 50 | 32 / 79 | 23 / 55 | 2.1 to 2.3 |
| The last two | 17 / 21 | 22 / 46 | 27 / 65 | 23 / 51 | 3.1 |
| **All three** | 14 / 18 | 18 / 47 | 26 / 67 | 19 / 53 | 3.1 |

The builder's output stayed at 1.03 to 1.06 times its frames.

- **Thirds win on calm links and lose on rough ones** (40 / 89 in the earlier entry), so no threshold is right. One body in 17 goes the other way, and thirds must save 1 ms.
- **A node's lag** is how long after the first holder it answered for the same body. That leaves out the delay that all share. A relay's answer is a hop ahead, and does not count.
- **The spare costs** half as much copying again, and a fourth copy on disk until that is archived. Bodies of 160 KiB have none, so the cost ends at about the rate where links and disks start to fill.
  Three voters already wait for two of three, and have none either.
- A frame names the first three nodes that synced it. If one is the spare, a follower may blame the wrong node for a late push. It then fetches the body, as before.

**The p99 gained little.** The proposal, the first crossing and the commit's push each still cross one connection, and a lost packet there delays every frame behind it. A slow leader is [handed over](health.md), not passed over.

## The syncs still follow each other

Ordering a header before its body is safe would save about 6 ms on calm links. I looked again for a rule by which a later leader may drop a frame whose body never came.

A holder that has not restarted since the frame was sent can swear that it never had the body, so an old disk could not cause a wrong drop. But after a power cut no holder can swear. Then a frame that two holders lack, and whose third is dead, may have had a receipt.
The log would have to wait for the operator, where today it goes on. It would also need frames that are ordered but not shown, in the ledger, its seals and every follower. That trades availability for speed, so it was not built.

Holders could answer the leader, for one hop of about 1 ms. That adds six messages to a frame's twenty, and was not built either.
