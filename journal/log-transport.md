# Moving frames: transport, striping and reads

[Relayed bodies and pushed commits](relays-and-pushes.md) has what later replaced the uploads and polls described here.

## The problem

An earlier spike measured small machines: one TCP connection carries 30-47 MB/s, one pair of machines 35-96 MB/s, and one machine
about 400 MB/s to many. The stream is up to 100 MB/s, so it cannot go through a Raft leader, or over any single link. Everything
below was measured on loopback, on a 32-core machine shared with other builds (load average 30-130), in the optimised dev profile.
Tails are noisy. [The last section](#on-small-machines) has what changed once it ran between real machines.

## Bodies

A body goes to three nodes and is ordered once two have synced it. The entry names those two first, so readers ask nodes that have just
proved fast, and a paused node drops out of the read path by itself. Nobody assigns repairs: each node derives from the holders and the
live list whether it should have a body. That one audit serves third copies, wiped disks and dead nodes, and moving a copy needs no
Raft entry, since readers fall back to all nodes. A builder keeps its own bodies, so its follower does not fetch back what it just sent.

`examples/append.rs`, from append to a follower having the frame, with three followers:

| Stream | Log nodes | p50 | p99 | Log CPU |
|---|---|---|---|---|
| 1 MB/s, a frame every 2 ms | 3 | 3.6 ms | 4.8 ms | 1.97 cores |
| 1 MB/s, every 8 ms | 3 | 4.2 ms | 5.2 ms | 0.69 |
| 25 MB/s, every 8 ms | 3 | 5.9 ms | 9.3 ms | 1.00 |
| 100 MB/s, every 5 ms | 15, one thread each | 7.3 ms | 57 ms | 1.96 |
| 100 MB/s, every 5 ms | 3 | 62 ms | 559 ms | 1.78 |

I expected bytes to be the cost. Frames are: each takes six syncs and about fourteen calls, 4-5 ms of CPU over three nodes, of which a
quarter is `fdatasync` and a quarter sockets and wake-ups. No function stands out. So the builder spaces frames 8 ms apart, and heartbeats
are left out while frames flow. The last row is why nodes are added with the rate; I did not find what limits it.

Tried and dropped:

- **Preallocated or overwritten segments.** 128 KB and a sync took 0.9 ms appended, 0.9 preallocated and 0.7 overwritten (p99 8.8, 8.6
  and 7.2). This ext4 has no journal; one with a journal may differ.
- **One async thread for a log node.** It saved 12-22% of the CPU, but with 320 readers p99 went from 172 ms to 3.2 s.

## Hundreds of readers

I assumed that reading only one chain's parts made chain nodes cheap. With 320 of them, five for each chain, and a cache smaller than a
slot, five runs had a p99 of 154 ms to 24 s (commit d49fe84). Each missed frame cost two trips to a blocking thread, with no limit, and
readers that ran out of patience asked the next node too. Now misses are read 32 frames at a time, two requests at once, paced to 250 MB/s.

| 25 MB/s, 3 log nodes, 320 readers | p99, batched only | p99, also limited and paced |
|---|---|---|
| 32 MiB cache, on disk, one run each | 1,100 ms | 148 ms |
| 256 MiB cache, on disk, one run each | 21 ms | 452 ms |
| 256 MiB cache, on tmpfs, three alternating runs | 14, 49, 72 ms | 17, 14, 26 ms |

The second row points the wrong way. I suspect the shared disk, which is why I repeated it on tmpfs, but did not prove that. Pacing is meant
for real network cards, which loopback cannot show, so its rate is a guess from the spike. The readers cost about 0.2-0.7 cores in all when
the cache holds a slot. Give log nodes a cache of at least two slots.

Followers of records wait on their own signal, so frames do not wake them, and they take a slot's list of frames from any voter.

## Transport

Calls are multiplexed on TLS connections of our own framing. HTTP/2 would put a peer's streams on one connection, and that connection is the
limit, so the pool was needed anyway. I did not measure gRPC. Callers do not say what is bulk. The first version marked a method as bulk for
ever after one large message, so one big Raft batch would have put all later ones behind bodies. Now requests go by their size, and responses by
what the method lately returned. Bulk calls take the first least-busy of four connections, so a light user opens one.

A profile showed over 4% of all CPU in big-number multiplication. The certificate library's default key is P-384, which made every
handshake slow, and handshakes come just when a node has failed. Keys are now Ed25519.

## On small machines

On real machines at 40,000 tx/s, the commit was the largest stage of a receipt's wait: 25 ms, against 8 when idle. Loopback had hidden that a
frame crosses two slow links, one after the other, with the ordering in between. To see that here, the `append` example now also runs on
simulated machines (`links`): 35 MB/s a connection, 70 a pair, 400 a machine, a round trip of 2.5 ms and a sync of 1-2 ms, with free processors.
It gives 21 ms from append to follower where the real machines gave 25 to the builder alone, so it is optimistic.

Append to follower, p50 / p99 in ms, while readers take each record four times over (simulated, one run of 6 s each):

| Stream, frame interval, log nodes, followers | Before | Bodies sent early | And no commit notices | And gentler reads |
|---|---|---|---|---|
| 16 MB/s, 8 ms, 3, 4 | 21 / 28 | 18 / 22 | 15 / 21 | 15 / 19 |
| 32 MB/s, 8 ms, 3, 5 | 33 / 40 | 22 / 28 | 21 / 28 | 21 / 25 |
| 75 MB/s, 5 ms, 12, 12 | 42 / 53 | 27 / 36 | 25 / 37 | 25 / 30 |
| 75 MB/s, 10 ms, 12, 12 | 62 / 76 | 46 / 48 | 46 / 47 | 46 / 46 |

- **Bodies sent early.** Each holder passes a new body on to a third of the followers before it has even synced it, so the second link is
  crossed while the frame is ordered. It takes no more calls than before. The first version had a *worse* p99 on 12 nodes (74 ms), because a
  follower learnt of a node only when a frame named it.
- **No commit notices.** Counting calls showed two Raft appends for each frame and voter. The second only says that the first is committed,
  and the next frame queued behind it. It now waits 15 ms to be replaced. Appends fell from 543 to 264 a second.
- **Gentler reads.** The pacer ran at its full 250 MB/s however little there was to read. It now follows demand, and a reader keeps two requests
  of 256 KB at each node instead of any number of 2 MB. That is paid for in time to read a record: a p99 of 0.6-1.1 s in a load's first slots, instead of 0.3-0.8. My first setting (a floor of 64 MB/s) took
  up to 1.7 s, which would have eaten verification's margin.
- **System calls.** rustls reads 4 KiB at a time, and each large message left as a 14-byte packet and then writes of 64 KiB. With a buffer under
  TLS and vectored writes, the `sockets` benchmark made 88,000 system calls instead of 144,000, counting all the changes above. Its CPU time was
  too noisy to show a gain: 0.65-0.97 cores before, and 0.67-1.02 after.

At 75 MB/s with 12 followers, the simulated p99 is 3.7 s on 3 log nodes, 56 ms on 5, 32 on 8 and 30 on 12 (the first three with lighter reads). On three,
each link from the builder must carry the whole stream. On loopback and tmpfs, three nodes took 100 MB/s on 1.6-1.7 cores, with a p50 of 5.1, 5.5 and
739 ms in three runs on a busy machine. I did not find what held up the last. Copying is a fifth of that CPU, and only two of its six copies are ours to remove.

Not built:

| Option | Why not |
|---|---|
| Striping one body over more nodes | The last two rows show that smaller frames do the same, since consecutive frames go to different nodes. |
| Ordering a frame while its body is still on its way | The ledger would need a second entry to learn that the body is safe. |
| Followers polling other voters than the leader | With 512 followers of records, the leader answers 1,500 polls a second (3,300 when it held them for 250 ms) and p99 is 20 ms. It was 25 before their large notices were paced. |

## Large bodies in thirds

The author of this section's changes (`21e4340`, `2fb1336`, `cf19d1f`) left no figures. It was written from the code, and everything
in it was measured afterwards on simulated machines, with only the one choice switched. **None of it was measured apart on real ones.**

A redo's frames are up to 1 MB, and come as fast as the builder can make them. Sent whole, each crosses the builder's links three times.
We had turned down sending a third to each holder, because it saves only about 5 ms at 375 KB, triples the calls, and waits for the
slowest of three. That judged it by latency alone, and its gain is capacity.

Append to follower, p50 / p99 in ms, one run of 6 s each (`append -- links`, with 32 readers):

| Stream, body, log nodes, followers | A pair of machines carries | Always whole | Always in thirds |
|---|---|---|---|
| 16 MB/s, 128 KB, 3, 4 | 70 MB/s | 15 / 19 | 15 / 18 |
| 32 MB/s, 320 KB, 3, 5 | 70 | 22 / 28 | 22 / 25 |
| 32 MB/s, 320 KB, 8, 5 | 70 | 20 / 21 | 19 / 20 |
| 75 MB/s, 750 KB, 12, 12 | 70 or 35 | 46 / 46 | 40 / 42 |
| 60 MB/s, 1.5 MB, 8, 5 | 70 | 88 / 88 | 77 / 79 |
| 45 MB/s, 450 KB, 3, 2 | 35 | 1,400 / 2,100 | **30 / 56** |

Small bodies gain nothing, and the simulation charges them neither the CPU of three times the calls nor a real holder's pauses. So only
those of 320 KiB or more go in thirds. Durability is as before: a holder answers only when it has synced the whole body.

- **Waiting out busy links.** Writers and readers used to try another node after a time set by one body's size. In a redo the bodies
  queue, so that would add copies to links that are already full. The wait now counts the queued bytes. For thirds it was then doubled,
  because falling back triples the traffic. Not measured apart.
- **That rule mistook a paused node for a busy one.** What it owed piled up, so the wait grew until the other holders gave up on its
  piece. With three log nodes, a 400 KiB frame took 540 ms in each of six seeds. A holder that has acknowledged nothing for 250 ms
  now gets no pieces, and no frame in those seeds takes 150 ms. The fault tests had missed it, probably because their bodies are small.

## A leader without bodies

Every frame waits for the leader's disk, links and cores, and a body only for two of its three holders. So from six nodes up the leader
is chosen last. With fewer, the others' share would grow by a quarter or more.

| Simulated, p50 / p99 in ms | The leader takes its turn | It is spared |
|---|---|---|
| 32 MB/s, a frame every 8 ms, 8 nodes, 5 followers | 18 / 23 | 18 / 20 |
| 75 MB/s, every 5 ms, 12 nodes, 12 followers | 25 / 31 | 23 / 28 |

That is a small gain, from one run each and with free processors. Repair ignores who leads, so the leader may still stand in for a dead holder.

## Two faults in repair

The simulation already sent bodies in thirds, but only one of its five shapes had enough nodes to spare the leader. It now also storms logs
of six and eight. To see that it judges thirds, holders were made to answer before syncing, and 9 of 800 runs failed.

Then 3 of 20,000 runs failed on the real code, from two faults that are older than thirds. Each now has a scripted test, which failed before.

| Fault | Change |
|---|---|
| Who stands in for a missing holder depends on who has room, but history was audited again only when a node died or returned. In two runs a node was full when it looked, and a final frame stayed on two disks for good. | A change of room starts the audit again too. |
| Unfinal frames and history were audited in turn. A node waited 5 s for an old frame that only a cut-off node had, and meanwhile did not fetch a new one. Both disks that had it were wiped, 3.5 s apart, and it was lost. | The two audits run apart. |

The second run also shows a weakness that is left in the simulation. It wipes another disk once every *transaction* is on three, and an
abandoned frame's copies count, so a redone frame can still be short of them. That can raise a false alarm, and can hide a missing copy of such a frame.

At `a97627d`, seeds 0 to 9,999 pass on both small and large logs.

## Where the log's CPU goes

I expected the twelve moves of each byte. In a profile of three nodes at 40,000 tx/s, hashing, copying and TLS together were 6 of 44 µs a transaction, and first touches of the cache's memory 3.
Switching between threads and waking them was over 10, and the rest was a long tail of Raft and the runtime. So the cost still follows frames, not bytes, and falls for each transaction
as the rate rises. I changed nothing. Fewer hops between tasks for each frame would be the thing to try.
