# Cold reads off the common path

This replaces the rounds of [executing once](executing-once.md), and the shifts and deadlines of [relayed reads](relayed-reads.md).

## The problem

At full size 46,000 keys a second were cold. Every 6 ms the arrivals formed a round, which waited up to 15 ms for all of its keys.
A round needed about 130 owners, and each relay waited for the slowest of its own. So every transaction paid the slowest of 130 reads, where with 8 chain nodes it paid the slowest of 4.
Those that gave up ran, missed, and waited for another frame. From the code and the stage times, that is why the node count alone doubled the median. We did not trace single reads.

## The roofline

A relayed read is two round trips, or 7 ms on rented machines. A message costs a chain node about 120 µs and a key about 5, so its CPU follows requests.
Keys are spread by hash over 256 pairs of nodes, each of which gets one every 5.6 ms. So requests fall only if keys wait: none gives 46,000 a second, 10 ms an estimated 17,000, and 19 ms about 11,000.

## The design

- **A gate holds only the transactions that lack a key,** and their signers' later ones, for at most 60 ms.
- **Predicted keys are paced, and missed ones are not.** An idle group is asked at once. A busy one gathers keys for 1 to 10 ms, by how many owners its last request had.
- **A relay replies 2 ms after its first answer,** with a ticket for the stragglers. One request in thirteen needed that.
- **A reader keeps to one copy and one relay,** so its few connections stay busy. Two stand-ins are kept connected by polls.
- **Late requests are repeated at most 1,000 times a second.** Those that failed outright are exempt: just after a restore no relay is believed, and a test showed reads failing for want of budget.
- **Polls ask 128 nodes a second,** where they asked 1,024. A standby gathers its keys for 400 ms instead of 100.
- **A frame starts once the log has confirmed the last,** or 4 ms after that began, or when it is full. A slow log stretches that to keep about eight on their way.
- **The standby's notice gets no answer.** It must only have left the process, and waiting cost every batch a round trip. This has not been timed.

## Measured

These changes landed together, and were not timed apart. The rehearsal, with 512 chain nodes at 40,000 tx/s, also had other roles' changes. It is one run.

| | At full size, 0.3.0 | Rehearsal, gathering for 19 ms |
|---|---|---|
| The builder's read requests a second | 2,270 | 925 |
| Chain nodes' cores | 30 | 12.3 |
| Who waits for keys | Every transaction, for 15 ms, and a tenth again | About half: p50 21 ms, p99 45 |

That wait was then the largest stage, so gathering was cut to 10 ms. The next rehearsal had p50 12 ms and p99 27.
Both, and the runs below, had 5 ms and four frames, which made a transaction wait 5 ms for its frame to start.

On one 32-core machine with four chain nodes, `1f7c382` against `46f32cc`, in turn. The host withheld 150 to 320 CPU-seconds in each later run, so only the first pair says much.

| | Rounds | The gate |
|---|---|---|
| p50 at 1,000 tx/s, ms | 13.2, 13.2, 16.1 | 12.5, 17.2, 14.4 |
| p99 | 39, 27, 42 | 24, 76, 34 |
| Cores, with the generator | 4.4, 4.0, 4.3 | 5.0, 4.8, 4.7 |
| p50 at 40,000 | 35.7, 155, 80 | 30.1, 81, 53 |
| p99 | 91, over 1% refused, 435 | 61, over 1% refused, 215 |
| Refused, of 800,000 | 0, 16,180, 5,326 | 293, 37,633, 439 |
| Builders' µs a transaction | 64, 61, 61 | 65, 68, 64 |

The gate's second run at 40,000 exited with a failure, whose cause was not kept.
So a small cluster gains a little wait, and at low load pays for more frames.

## Not built

| Option | Why not |
|---|---|
| A filter of all keys, to know absence | Full size has 44 billion keys, or 55 GB of filter. |
| A filter for each busy contract | It would end the misses of balances that do not exist yet. But stores keep only hashed paths, so it needs a new index. |
| Copying small shards whole into the builder | It would flatter a rehearsal, and do nothing at full size. |
| Relays push each answer | On a connection of its own each push would cost the builder an acknowledgement. |
| Predicting before the standby has its notice | A transaction that stopped the builder there could then stop the next too. |
