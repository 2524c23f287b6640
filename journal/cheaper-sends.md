# Cheaper sends in the gateway

## The problem

Gateways were the dearest role, and the aim was half. **It was missed: the gain is about 7%.**

A profile of the release build at 9,000 tx/s, on a crowded machine, is flat:

| Share of two full gateways | % |
|---|---|
| Recovery, with its hashes | 17 |
| Receipts: decoding, waking, rendering and writing | 15 |
| The generator's reads, and the log's answers that they wait for | about 12 |
| Reading and admitting sends | 10 |
| Outlining parts | 8 |
| Waiting in `epoll` and on futexes | 8 |
| Forwarding | 5 |
| The view and the index | 5 |
| Shares and notices from the log | 5 |

Across those, the allocator has 11% and copying 7%, but no caller of either has 0.8%. Tags have under 3%.

## What was built

Only the sum was timed. Each change's figure is the share of that profile which it addresses, so it is an upper bound.

| Change | % |
|---|---|
| A send's receipt is read from the packed part into one allocation, with the gateway's own signed bytes, and is rendered in its reply. It took about ten, and decoded its transaction again | 4 |
| A task recovers up to 16 signatures itself, after letting ready sockets be read | 1 |
| Batches invert with Lehmer's algorithm, which arkworks checks | 0.4 |
| A socket that awaits replies keeps its buffers. They were freed and regrown for each frame | 1 |
| Keccak batches, skimmed entries and packed fields reuse a thread's buffers, and a raw block skips zstd | 2 |
| A socket yields after 2 ms of work, and not 2 ms after its last yield | Not seen |
| A plain send ends a round's batch. It sent the rest of the round the slow way | 2 |

edd19fd7 and the new code took turns on 32 quiet EPYC cores, in `quick` builds. Each ran `tidewater.toml` at 40,000 for 12 s, with 200,000 users and the built-in pool, and was checked. So short a run counts much idle time.

| | Before | After |
|---|---|---|
| Gateways, µs a transaction | 125, 114, 116 | 110, 108, 106 |
| Receipt p50, ms | 25.6, 20.4, 20.6 | 20.0, 20.0, 19.0 |
| p99 | 135, 106, 111 | 77, 101, 46 |

The other roles fell by 0 to 5% in the same runs, so some of that may be the machine.

| [Allocations](cost-counters.md) a transaction, seed 1 | Before | After |
|---|---|---|
| Gateways | 129 | 102 |
| Chain nodes | 71 | 57 |
| Verifiers | 83 | 72 |
| Builders | 93 | 88 |

## Wrong guesses

- **That tiny batches were the main cost.** I reckoned five sends to a batch, and 30 µs a send in hand-offs and half-empty lanes. The runs sent only 0.06 messages a transaction, so batches hold 15 or more.
- **That sends still had futures and timers of their own.** [They have not](send-batches.md). One B-tree entry is left, at about 1%.

## Not built

| Option | Why |
|---|---|
| Hashes and offsets in a part, so that followers skip entries | Entries are 3% of a gateway. It needs a new format and a new check by verifiers, and adds bytes to every link. |
| Messages with no tags | Under 3% in gateways. The log's messages were being replaced meanwhile. |
| Rendering into the socket's buffer | The copy is 0.7%, and a receipt is checked against its lease as it is written. |
| Gathering sends on a clock | It buys CPU with waits. |

Half would take dropping something whole, such as the second full gateway, or rewriting most rows of the first table.

## Searches that find nothing

`eth_getLogs` scanned every log of a recent block at each query, since only large parts had summaries and most parts are small. A sealed block with 1,024 to 262,144 logs now gets one summary, at its first search. This was not timed.
