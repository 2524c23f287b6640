# Redoing a reorg

Four problems were open: a wrong `revisions`, no trial for a redo's transactions, a redo of 55,000 tx/s, and a takeover
during a redo that missed its 2 s. Unless a figure says otherwise, I measured it once, in release code without LTO, on a 32-core
machine that other builds shared, at a load average of 35 to 80. CPU times are fair; wall times are pessimistic.

## Counting revoked receipts

An entry's `revisions` counts the redos that led to it. A copy sent by `reorg --first`, or a resend after `dropped`, starts again
at zero, and only a gateway that remembered the old branch could make up the difference.

| Option | Why not |
|---|---|
| The builder writes the full count | It would have to know every hash ever dropped, since one dropped for lack of funds can return years later. That is an unbounded set to load at each start, or a lookup for every new transaction. |
| A competing copy takes over the abandoned one's count | The copy may fail at its early place, and after a second reorg the builder no longer knows that it ran. Each variant that I wrote down counted some receipt twice. |
| **Each receipt is counted in exactly one place, and a status adds the places up** | Built. |

The places are the entry, the listings in a part's `dropped` (one for each receipt, so the format did not change), and what the
redo has yet to reach. The builder keeps no memory for it. The price is one more question to a chain node for each status, once
the network has had a reorg, and a receipt's own `revisions` field is still only the entry's share.

Making the count exact showed three more faults:

- A restarted gateway said 1 for any dropped transaction, however many receipts it had lost.
- A builder listed an abandoned frame's drops as soon as it had loaded the frame, ahead of the cursor, so its successor listed them again.
- One that was dropped, resent and revoked again was reported as `dropped`, and a resend of it could be refused while the redo was about
  to execute it. I found this one by reading.

The audit's one `revisions-not-counted` cannot be traced, because its history was not kept. The first of these faults, or the known one,
would each produce it. The checker used to excuse any count once a transaction had been dropped, and now demands the exact one.

## New work during a redo

| Option | Verdict |
|---|---|
| Only make the redo faster | No speed is enough: a redo of slow, conflicting transactions takes as long as they first did. |
| Let anything with a valid nonce pass | A sender who sees the reorg could replace its own revoked payment. |
| Learn the revoked senders from the nonces that the view rewinds | It costs no decoding, but a builder that starts during the redo has rewound nothing, so the survey would be needed as well. |
| **Wait 0.5 s, survey the abandoned frames' senders, and let the others pass** | Built. |

This departs from the starting design, in which the whole redo came first. A short redo still does. What is lost: a transaction
that passes can revert for want of a payment that has not been redone yet. One that is only refused is decided again afterwards.

`workloads/faults/takeover-during-redo.toml`, about 8,500 revoked, a fifth of them slow and conflicting:

| | First new receipt after the kill | Recovered |
|---|---|---|
| Before (b832640) | 2.60 s, a violation | 2.6 s |
| After, four runs | 0.53 to 0.66 s | 4.5 to 6.2 s |
| After, at f48c2c6 and a load average of 11 | 0.47 s | 2.6 s |

With no cores to spare recovery is slower, because after a takeover these transactions now run twice, once on trial.

Half a second is wasted on a redo that cannot end in that time, so since `21e4340` one of over 65,536 transactions is surveyed at once.
`30f3c13` frees its transactions off the execution thread. Neither was measured apart.

## The trial

The successor cannot know where its predecessor died, only that it was within the distance that a builder may run ahead of the
committed cursor. So I capped that at 16,384 transactions, and the successor runs that many in the child first, in order. The child
returns its writes, so that the next child goes on from the same state. The suspects are counted from the redo's end, which a
further reorg leaves in place. With the trial turned off, `poison-in-redo.toml` kills both builders.

My first version tried 8,192 at a time and forgot the hinted keys that were still cold, which a standby's mostly are: it never read
what the abandoned frames wrote. The child then found them one round at a time. It now takes about 1,000 at a time, so that
the builder executes one chunk while the next is on trial, and waits for keys before a round. On the loaded machine these changes made no
difference in time that I could see: the two executions are the cost.

A culprit that needs a value which a passing transaction wrote after the child copied it can still get through.

## Speed

I expected the engine to be the cost, and planned to reuse results whose reads had not changed. The profile ended that: the engine is
12 of the builder's 40 µs for each redone transaction, and a record does not say which transaction read which key.

| Cost | Change |
|---|---|
| Frames of at most 256 KB and 10 ms | A redo's are 2,048 transactions, 1 MB and 25 ms |
| The loader handed over one abandoned frame at a time, through a queue of 16. With small frames the engine never had a full offer | Groups of 1,024 transactions |
| A call to the log's leader to locate each frame, although the builder held it | The cache is asked first |
| Each transaction was hashed twice to load it and once to survey it | `decode_signed` and `decode_signers` work out no transaction hash |
| The execution thread looked up every key that the frames had touched | The loader's threads filter them through the view's census |
| Each `eth_getTransactionReceipt` decoded a whole part, and clients ask for every revoked one | Gateways keep 64 MB of decoded parts |
| Long transactions ran one at a time | The engine gives each its own thread |
| The generator asked about at most 1,024 revoked transactions a thread | 2,048, since one connection is served 1,024 at once and it has two |

I did not time these one by one. Changes to the builder's view and pipeline went in between the same measurements, and share the credit.

| Run | Revoked | Redone in | Recovered |
|---|---|---|---|
| Before, 40,000 tx/s offered (an earlier run) | 271,079 | at most 4.7 s | 9.2 s |
| Builder and log alone, no new load: `--example pipeline -- --rate 40000 --seconds 9 --users 1000000 --reorg` | 360,000 | 1.64 s | |
| Whole cluster, 16,000 tx/s offered, before the groups, the lighter decoding and the wider window | 145,956 | 1.3 s | 2.5 s |
| Whole cluster, 40,000 offered, load average 26 at the start, history not checked | 311,367 | 3.4 s | 4.8 s |
| The same at f48c2c6, load average 21, checked with no violation | 334,489 | 3.0 s | 4.8 s |
| Separate machines at 4a89e7b, 40,000 offered: 8-core builders, 2 gateways, 5 log nodes (not my run) | 360,475 | 5.0 s | 9.0 s |

The two runs at 40,000 had the mix of `three-failures.toml` for 30 s, with the builder killed at 6 s and the reorg at 19 s. Nothing was refused.

On separate machines the redo and the new load together came to about 45 MB/s, and new sends waited about 400 ms, which is the
32,768 transactions that the builder then ran ahead, divided by the redo's rate. So I take the log's links to be the limit there: 3 s
needs about 65 MB/s, or eight log nodes. That is an inference, not a measurement. I halved the distance, to shorten that queue. Alone,
the builder redid 253,000 and 266,000 tx/s before, and 278,000 and 237,000 after. It has not run on separate machines since.

The execution thread spends 4.2 µs on each, so it allows about 250,000 tx/s. In the gateways the largest cost of a redo is the first
touch of fresh memory, a fifth of their time.

## What a faster redo needs

The aims are 366,000 redone in 1 s, and a checked redo at 120,000 tx/s. **Neither is met, and nothing here was made faster.** These are the bounds.

| Resource | For 366,000 | Basis |
|---|---|---|
| The execution thread | 1.5 s | 4.2 µs each, measured above |
| The builder's link | 1.5 s at 300 MB/s | 400 bytes each, in three copies |
| Stock clients' links | 1.06 GB in all | 2.9 KB each |

A profile of `--example pipeline -- --reorg` on a crowded machine, where only shares mean anything, is flat. Of the builder's CPU, loading and encoding take 44%,
the engine's helpers 34%, the execution thread 18% and the view 4%. No function has over 4%.

- Keeping decoded transactions in memory would save the loading, about a fifth of the CPU and none of it on the execution thread. It would hold about 1 KB for each
  unfinal transaction, which is 6 GB at 500,000 tx/s. Not built.
- The first two bounds are equal, so patches alone or reused drafts alone would gain little. Reaching 1 s takes both.

## After a kill

At 40,000 tx/s the first receipt came after 486 and 463 ms, and service was normal at 1.14 and 0.72 s. At 15,000 those were 456 and
485 ms, and the 366 resent transactions were through their trial 160 ms after the takeover.
So the earlier 24 s and 5 s were most likely the time for a builder with no spare capacity to drain half a second's
backlog, and not a cost of resending. I left the trial without the engine's key prediction on purpose: that may be what crashed.
