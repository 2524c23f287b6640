# Relayed bodies and pushed commits

## The problem

At full size the builder sent 3.7 times its frames, and more when links were slow. A cap of 450 Mbit/s on its link took the median receipt to about 900 ms. A hop's p99 there is 26 to 50 ms, and
frames commit in order, so one late message also delays the frames behind it. From builder to receipt a frame crossed ten links in series, and waited its turn at three places that allowed one call at a time.

With five voters a body must be on three disks. So the floor is one copy from the builder and two between log nodes.

## Bodies

All figures in this section are from `examples/append -- links`: five voters, 15 MB/s in frames of 90 KB, the builder capped at 56 MB/s, and free processors. Each is one run, and repeats differed by up to 4 ms at the p50 and 10 at the p99.
*Mild* links add a mean of 0.4 ms to a message, and lose 0.2% of packets for 10 to 50 ms each. *Rough* ones add 1 ms and lose 1%. Both are guesses fitted to timings of real networks. Cells are p50 / p99 in ms, from append to follower.

| Before any other change | Calm | Mild | Rough | Builder's output, rough | Rough, capped at 20 MB/s |
|---|---|---|---|---|---|
| Whole to three nodes, as released | 17 / 20 | 20 / 60 | 38 / 88 | 3.2 | 12,200 / 22,900 |
| The released thirds, for every body | 17 / 22 | 23 / 69 | 46 / 104 | **2.4** | 11,000 / 21,700 |
| Thirds that are pushed, with a budget | 15 / 19 | 20 / 56 | 45 / 92 | 1.16 | 52 / 93 |
| One relay, with a budget | 19 / 23 | 23 / 53 | 40 / 88 | 1.14 | 43 / 95 |

The plan was to switch on the released thirds first. On rough links most of them fell back to whole bodies, so the rule for resending matters more than the cut. That rule has a budget, and a wait that follows the median; the two were not timed apart.

| With the changes below, and fewer readers | Calm | Mild | Rough | Builder's output | Copying |
|---|---|---|---|---|---|
| **One relay** | 18 / 22 | 22 / 52 | 31 / 73 | 1.08 | 2.2 |
| Thirds | 14 / 18 | 19 / 52 | 40 / 89 | 1.12 | 2.3 |
| A relay to three others, waiting for two | 18 / 22 | 22 / 50 | 27 / 66 | 1.08 | 3.1 |
| Reed-Solomon, any two of three pieces | 16 / 19 | 19 / 47 | 27 / 70 | 1.58 | 3.2 |
| One relay, resending at 1.5 times the median, not twice | 18 / 22 | 22 / 51 | 32 / 77 | 1.09 | 2.2 |
| One relay, and followers fetch a late body 25 ms sooner | 18 / 22 | 22 / 50 | 32 / 76 | 1.09 | 2.2 |
| Ordering without waiting for the body, which is unsafe | 12 / 12 | 12 / 43 | 15 / 57 | 1.06 | 2.1 |

A relay waits for three data links, and thirds for nine. But a relay moves the whole body twice in series, so at 216 KB thirds won even on rough links: 51 / 95 against 55 / 109. Hence a relay below 160 KiB, and thirds above.
A spare holder and coding each gain 3 to 7 ms at the p99 for half as much copying again. The commit "Try erasure coding for frames' bodies" has the coding, but a rebase lost the two lines in `Upload::send` that called `Piece::coded`.

- **Every holder answers the builder itself.** That saves the hop back through the relay, and shows whose fault a delay is.
- **The budget** is a tenth of the bytes sent, and 0.5 MB/s. Most of what is saved up is kept for very late bodies, so that jitter cannot spend what a node's death needs.
- **A failed relay was chosen again** in the first version, since it then owed nothing and looked idle. The takeover test found that in 3 of 60 seeds.

On real machines with 512 chain nodes and the cap, at 40,000 tx/s, the builder sent 1.36 times its frames in all, and copying was 2.1. An upload took 11 / 20 ms.

## Ordering and confirming

| Change | Gain alone |
|---|---|
| Raft's appends are pipelined | Rough: 40 / 88 to 36 / 80. Mild: 23 / 53 to 22 / 51. Calm: none |
| Commits are pushed | None in time: 36 / 81. Half as many messages for following |
| A header is proposed once, not until it is answered | The builder's output fell from 1.12 to 1.08 on rough links |
| The push confirms the receipt | Four hops fewer, and with five voters ten messages fewer for each gateway and frame. Not timed alone |
| Chain nodes follow other voters, and seals go without their ancestors | By arithmetic, 20 MB a slot from the leader became 12 MB from the other four |
| Bodies are pushed; reads after a seal go at half the pace | Not timed alone |

**A push is as safe as a question.** The question showed that the branch stood at some time after the request came, and lately. A push names the time at which the leader sent what a quorum then acknowledged, so it needs no lease.
The gateway turns that into a time on its own clock that is no later. If that is before the request, or over 100 ms old, it asks as before. The new assumption is that two monotonic clocks differ in rate by under 0.4%, as the lease already assumes.

## Why the two syncs still follow each other

The last row of the second table is the most that overlapping could gain. No safe way to it was found:

- **Order at once, and show the frame only when its body is safe.** A new leader must then drop a frame whose body never arrived. But it cannot tell a holder that never had the body from one that came back with an old disk, so it could drop a receipt.
- **A second entry says that the body is safe.** That is the present design with one more entry.
- **A voter takes the entry only once it has the body.** This is safe. But either all five get every body, which doubles the copying, or Raft loses its choice of the fastest three. A full disk would also stop seals. It would save two or three hops of seven.
- **Holders answer the leader, which has the proposal waiting.** Safe, and saves one hop: about 1.4 of the 24 ms that a commit took on real machines. Not built.

## Syncs and CPU

A write and its sync, on an ext4 with no journal. Cells are the p50 in ms and the CPU in µs, for two runs of 300.

| | 4 KB | 96 KB |
|---|---|---|
| Appended | 0.38, 0.31; 104, 86 | 0.33, 0.32; 117, 113 |
| Direct, into `fallocate`d space | 0.26, 0.22; 61, 67 | 0.28, 0.29; 81, 95 |
| **Over zeros** | 0.16, 0.13; 40, 36 | 0.19, 0.23; 70, 86 |
| Direct, over zeros | 0.15, 0.12; 43, 31 | 0.16, 0.20; 39, 75 |

So the gain is in overwriting, not in direct writes. Recycling segments would need an archive, since nothing is deleted without one. Instead a journal writes zeros ahead of small batches, which covers Raft at any rate and bodies at low ones. That was not timed in a cluster.

Before it, one run at 1,000 tx/s on a busy machine, with all roles' changes, had a receipt p50 of 5.4 ms, against 14 at 02d2c3d. An upload took 1.0 ms and ordering 1.1. But the log still used 1.8 cores, for 440 frames a second instead of 165.
About a third of that is waking and switching threads, 14% syncs, and 7% openraft. Fewer hand-offs between threads are what is left to try.
