# One cursor for all feeds

## The problem

When its filter is lost, viem makes a new one from the block after its last log. Gateways accepted that `fromBlock` and started at the present, so a restart cost `watchEvent`
about 26 of 81 final logs (X2). `flotilla_executedLogs` began at the next frame and `eth_getLogs` ends at the last seal, so the manual's way to reconnect lost 87 of 257.
The same scripts now miss 0 of 102 and 0 of 377. And no stock poll can survive a lost reply ([N18](bugs/N18-filter-skips-in-batch.md)).

## The cursor

There were three ways to name a place: a block cursor, a frame cursor, and a page's progress. Now there is one: a parent's hash, a branch, and an offset in the slot.
It means the same on every gateway, goes through stored slots too, and steps back over exactly what it had passed. Subscriptions, filters, `eth_getLogs` and
`flotilla_getLogsAfter` share it, and one cache of decoded logs. With the new method, that added 1,178 lines and deleted 821 in `crates/`.

- A poll ends between blocks, since viem resumes at the block after its last log.
- A `logs` subscription still ignores an early `fromBlock`, since Go's `ethclient` sends zero by default.
- `eth_getFilterLogs` moves a filter only to where the sealed blocks ended when it was made. To move it past all that it gave would make a client that reads both ways skip.

## Removals on a gateway that never saw the old branch

| Option | Verdict |
|---|---|
| Only the gateway's memory | Every restart after a reorg would be an error |
| The log keeps abandoned frames | Not built. It needs a new stored format, and a client may stay away longer than any retention |
| Removals that name only a block and an index | Not built. Clients undo a log by its topics and data |
| **The client's cursor carries the unfinal logs that it was given** | Needs no node's memory, and lasts for good |

It carries up to 2 MiB of JSON. A gateway that holds the abandoned blocks uses those. If neither will do, the error names the block to discard from, and gives a cursor to go on with.

## Times

Tidewater's mix at 1,000 tx/s, 64 chains, slots of 250 ms, a test build, and all nodes on four cores of a busy machine. So only the comparisons mean anything.
Small ranges are medians of 15, in one run before the change below and one after. Large ones are three cold ranges in each.

| Call | `flotilla_getLogsAfter`, before | After | `eth_getLogs` |
|---|---|---|---|
| One block of chain 7, 186 logs | 15 ms | 20 ms | 12 and 19 ms |
| One block at `/any`, 630 to 690 logs | 40 ms | 46 ms | |
| Nothing new at `/any`, cursor of 0.2 KB | 12 ms | 14 ms | |
| Nothing new at `/any`, cursor of 260 KB | 25 ms | 20 ms | |
| 95 stored blocks of chain 7, no match | 72 to 99 ms | 79 to 127 ms | 64 to 132 ms |
| The same at `/any` | 0.9 to 1.0 s | 0.8 to 1.2 s | 1.2 to 1.6 s, in 64 calls |

The worst gap was a full cursor, which each call opened and compressed again. Now each step's logs are compressed once. That cut what a full cursor adds to an idle call from 13 ms to 6.
The machine was busier in the second run, and a call that gives logs shows no gain. A large range costs about what `eth_getLogs` does, since both decode every block. That needs an index.

## What was to be deleted

- **The Bloom filter of ended filters** is gone. The full gateway already lets no poll pass one that is unsettled. It mattered only if a settlement was sent twice, which no longer happens.
- **Peeking at TCP, and the pause after a stall, stay.** Stock clients do not use the cursor. Without those, a poll that viem gave up would move its filter unseen. With them the filter ends,
  and viem's new one now gets the lost logs. `resuming.test.mjs` pauses a gateway past viem's timeout, and it hears each log once.

## What is left

viem names no block until it has heard a log or was given a `fromBlock`. A new filter gives no removals for an old one's logs. ethers never makes a new filter. N18 stays open for stock polls.
