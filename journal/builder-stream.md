# One stream from a gateway to the builder

## The problem

Four calls made one conversation: `Greet`, `Submit`, `Refusals` and `AwaitPressure`. The server runs each call as its own task, so the builder put batches back in order, and two long polls carried the other direction.
Sends that it had read, but not yet pooled, sat in a lobby with an atomic claim each and a sweep every 25 ms. Three waits stacked on the way: the forwarder's gap of 0.75 ms, a hand-off to the notices' tunnel, and up to 4 ms for each batch while a disk or a standby was slow.

## What was built

[`OrderedStream`](../crates/net/src/stream.rs) numbers messages, keeps them until the other end has taken them, and sends them again on each new connection. What it keeps is its use of credit. It dials as calls do, so relays and moved nodes work unchanged.
It has no task: its owner's wait drives it, so a message costs no hand-off.

| Question | Answer | Option that lost |
|---|---|---|
| Who numbers and resends? | The stream, for both directions | `Batch { sequence }`, `Taken` and `refusals_seen`, as [first planned](interfaces.md). That is the same logic twice, and an answer for every batch |
| When is credit returned? | For each sixteenth of the window, and twice a second | For each batch. No latency depends on it |
| How does a deadline count transit? | The builder's pulse carries its clock, and the quickest reading counts | Pings. A builder that is not reading would not answer them, and would seem dead |
| What batches? | Only a task that is busy: the forwarder, the session and the prefetcher each take all that has queued | A gap |
| What refuses a send before the pool? | Still the lobby, with a claim for each send, swept at each pulse | Only credits: see below |

**Notices.** The task that has a batch now writes its notice to the standbys' sockets itself, and notices that meet share a write. It still waits for the notebook's thread, meanwhile. That is a wake-up, unless the disk stalls, and then only the first 4 ms of a stall are waited for.
A write on the batch's own thread would hang with the disk, and not waiting would let a crash outrun the note. So that wait stays.

**Wrong guess.** A silent builder was at first sent nothing after 60 ms. Three tests then failed: a quiet gateway's sends used to outlast a cut link or a pause of 2 to 3 s, and were now refused after 1.7 s. It gets eight more batches, as it did in effect before.

**Another.** We deleted the lobby, and expected credits and the window to do its job. But what the builder had read was then refused only when the execution thread got to it. With a slowed builder (`flotilla-sim 0..4 --provoke K44`) late outcomes rose from 291 to 778.
So it is back, without its sequence numbers or its timer. Those four seeds then had 0, 82, 263 and 196, which is still more than the 0, 26, 84 and 94 from before this and the other changes of that day.

**A cut link.** Seed 24 of one build cut a gateway off from the builder in a surge. Its refusals sat in the dead connection for 3.6 s, since that had the 3 s of patience that calls have. Pulses make silence plain, so the gateway now dials again within a second.

## Results

The simulator's calm cluster, seeds 1 to 3, in simulated ms. It holds no trials, so it does not show the notices.

| Rate | p50 before | After | p99 before | After |
|---|---|---|---|---|
| 10,000 | 13.2, 13.2, 13.1 | 13.1, 13.2, 13.1 | 20.4, 21.5, 20.3 | 19.9, 19.1, 20.0 |
| 500, less the generator's own lag at the median | 10.5, 10.4, 10.4 | 10.6, 10.6, 10.6 | 24.1, 28.7, 23.2 | 25.8, 27.2, 24.8 |

**So alone it gains about 1 ms of the p99 under load, and nothing at the median.** We expected 0.4 ms there. The forwarder's gap was hidden behind the 1.5 ms between chunks of signatures, which these runs still had.

## Cost

With both gaps gone, batches are smaller. At 10,000 tx/s in the simulator, gateways send 0.50 messages a transaction instead of 0.38, and builders 0.45 instead of 0.40, though other changes share in that.
