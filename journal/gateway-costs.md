# Making gateways scale

Gateways were the costliest role, and each follows the whole network, which one thread was thought to cap at 75,000 tx/s. Unless said
otherwise, figures are CPU time from release code without LTO, on a 32-core VM that other work kept at a load average of 30 to 110. That
makes waits meaningless and CPU times high.

## Following

`crates/gateway/examples/follow.rs` feeds a gateway 32 slots of 200,000 transactions of the Tidewater mix, in frames of 500, as fast as it takes
them, and checks a nonce at the end. It publishes one executed slot again and again, so the view meets no new keys, and it leaves out the network.

| Version | tx/s | Receipt thread | State | Reading parts | All, µs/tx |
|---|---|---|---|---|---|
| One thread, with the view on rayon (cb642e2's follower, before the view was rewritten) | 277,000 to 448,000 | 0.9 | 3.4 to 4.3 | 2.8 | 7.0 to 8.1 |
| Three stages (2ab1433), with the new view | 855,000 to 1,490,000 | 0.4 | 0.8 | 2.5 | 3.2 to 3.8 |
| The same with the smaller part format (6b617c4) | 665,000 to 1,170,000 | 0.6 | 0.9 | 4.6 | 5.8 to 6.3 |

**The cap of 75,000 was wrong.** It came from small frames, which were read on the follower's own thread. Large ones were already read elsewhere.
Most of the saving in CPU is the view's new table. What the stages bought is that a receipt waits for no write to the view, no eviction and no reader's lock.
The smaller format leaves out hashes that a reader can work out, and each gateway pays 2 µs a transaction for that.

At 200,000 tx/s following takes 1.2 cores, so I did not build gateways that take only their own receipts.

Receipts now run ahead of the state. That is safe because every read of `latest` already waits for the log's committed position, which is published
behind the state. Seals, reorgs and epochs wait for the state to catch up, so the ledger and the view always agree on the open slot.

## Memory is a cost in time

On these VMs the first touch of a 2 MB page takes up to 6.5 ms. A slot's index was one hash table, so a slot's first frame touched all its pages at once, and a slot
larger than the last rehashed it. Its entries now lie in order, and a full table is left as it is.

With a quarter of a large machine as cache, a gateway grew from 0.8 to 2.9 GB in 80 s at 40,000 tx/s. On a quiet 4-core machine clearing those pages was 6% of its CPU,
and looking for each send in up to 21 held slots another 4%. The default cache is now 768 MiB. With that and slots of 500,000, the benchmark followed
910,000 to 1,420,000 tx/s at 5.5 to 5.9 µs. Its process, which also holds the executed workload, had 4.0, 4.4, 4.5 and 4.6 GB after each eight slots: nearly flat, but not shown to stop.

## A send

At 19,000 tx/s recovery was 46% of a gateway, the kernel about 11%, Keccak 5%, the allocator 6% and copying 4%. Nothing else reached 2%.

| Change | Share of the profile that it addressed |
|---|---|
| Blooms remember recent hashes | 2.6%, down to 0.8% |
| A receipt decodes no calls, and does not hash its transaction again | About 2% |
| A frame takes the pending lock twice, and wakes all its waiters together | Under 1% |
| Smaller futures, and hex in copies of known length | Under 1% |

These are too small to show in the CPU of whole runs, which moved between 126 and 165 µs a transaction with the machine's load. I again expected JSON to matter,
and it is 2%. A gateway is woken 2,000 to 5,000 times a second whatever the rate, so fewer and busier gateways are cheaper.

**Gathering after recovery.** Sends used to gather for 3 ms and then be recovered in one chunk, so the two waits added up. Threads now recover as sends arrive, and
the batch for the builder gathers meanwhile. I ran three versions in turn at 19,000 tx/s. In the calmest run of each, the median wait of a batch's oldest transaction
fell from 6.4 to 3.5 ms, with 148 and 150 µs of CPU; in the crowded ones from 11 to 14 ms to about 7. Tails were the machine's. In the version between, a busy thread
called in the next, so one that was preempted held up everything; now an arrival does.

Calm runs cost more CPU than crowded ones (148 µs against 111), with three times the wake-ups. Most come from clients that write every millisecond. Polling
sockets on a clock would save some of that, at the price of slower reads, and I did not try it.

## A burst of repeats

After a power cut on every machine, at 15,000 tx/s, half of all sends stalled for up to 27 s. Clients resend what has no answer, often twice, and for each
that had already executed the gateway decoded its whole part on the socket's task. The frames of a backlog have large parts. I found that by reading, and did not rerun that build.

- With a cache of decoded parts, one run in three under `tests/hosts` still had a gateway stall for seconds. I never caught that one in a profile.
- A lookup in a stored slot fetched the part again each time, cached or not. Lookups now share one fetch and one decoding, on other tasks, and a socket yields every 5 ms.
- That is not cheaper. 150,000 repeats with small parts cost 26 to 34 µs each before, and 35 to 63 after; I then raised the size below which a part stays on its task, and did not measure again.
- The herd is admitted out of nonce order, so much of it waits at the builder, and the builder took that for overload and cut its allowances while idle. Idle lines now reopen quickly.

## Balances

A read cost about 20 µs, in a task, three timers and a wait of its own. Reads that arrive together now share one catch-up, and a key in memory needs no task.
With 256 outstanding on 16 sockets, a balance took 13 to 14 µs, two fifths of it in the kernel, at 150,000 a second. Each still waits for a round trip to the log,
without which a gateway that is cut off would serve the past. Beside anvil, in one round, it was 148,000 a second against 613,000: **still 0.2x**.
Receipts in the same round were 4.8x.
