# The RPC transport, and what a gateway costs

Except under Reads, all figures were measured with the optimised dev profile on a shared 32-core VM whose load average was 30 to 130. CPU times are
inflated by that, and small differences mean nothing.

## jsonrpsee or a plain loop

Two gateways have about 5 cores for 40,000 tx/s: 125 µs a transaction, of which the signature takes 40 (an earlier spike's figure).
The design named jsonrpsee. I built both servers round one mock handler, which answers all waiting sends every 10 ms with 2 KB each, and
offered 20,000 calls a second on one WebSocket (commit 5e1a51e, `crates/gateway/examples/transports.rs`).

| Server | CPU for each call, three alternating runs |
|---|---|
| jsonrpsee 0.26 | 42.9, 36.5, 34.4 µs |
| axum's WebSocket, with one task a socket | 6.9, 7.0, 5.8 µs |

jsonrpsee would have cost as much as the signature. The plain loop polls a socket's calls in one task and sends all ready replies in one
write, which suits receipts, since a frame releases hundreds at once. The price is about 150 lines of envelope handling.
`/any` exists for the same reason: one socket for 64 chains gives one write a frame instead of 64.

**What the mock did not show.** In a profile of an overloaded gateway, 5% of the CPU went to polling futures that were ready and then
waking them again. Tokio's budget lets a task complete 128 operations; after that every ready call in the set answers "not yet", so a
backlog of *n* is walked *n*/128 times. Calls are now exempt from the budget. I have not profiled an overload since.

## Where the time goes

`flotilla bench` on the Tidewater mix with real Uniswap, two gateways, and `perf` on one of them.

| Offered | Both gateways' CPU for each transaction | Note |
|---|---|---|
| 500 tx/s | 2,073 µs | First version: 10,000 context switches a second, half the time in the kernel |
| 500 tx/s | 1,536 µs | Sends gather for 3 ms instead of 1, no task for an HTTP read, and the builder's frames at least 8 ms apart |
| 12,000 tx/s | 185 µs | The same version |
| 10,000 tx/s | 183 µs | With outlines, below |

In the last run signatures were 35% (65 µs each on this crowded machine), the kernel 19%, the follower thread 14% and Keccak 4%.
These include the load generator's reads. So the 125 µs is **not met** as measured. It would be at the spike's 40 µs a signature, if the rest
shrank in proportion, but that is an extrapolation.

I expected JSON to matter. Writing receipts by hand is under 1%. Wake-ups matter far more: at low rates they are nearly all of the cost.

## Following the whole stream

Every gateway applies every transaction, in order, so its follower thread caps the network's rate however many gateways there are.

| Follower | On that thread, for each of the network's transactions |
|---|---|
| Decode every part fully (commit 45ee4ed) | 18 µs, of which 3 were page faults |
| Read an *outline*: writes and each entry's hash and totals, stepping over logs and calls | 13 µs |

I had blamed allocation for most of it, and the gain is smaller than that suggests. The largest piece left is the view's table, at
3 µs. Frames of 128 KiB or more are now outlined ahead of their turn on other threads. At 10,000 tx/s frames are smaller than that,
so I have no clean figure for it. At 13 µs the cap is 75,000 tx/s; 200,000 needs 5. The next steps would be to apply the view in
parallel by chain, or gateways that only send and keep no view. [A later entry](gateway-costs.md) has what was done.

## Reads

`tests/clients/reads.bench.mjs` starts a default cluster and anvil 1.7.1 on one genesis, and measures them alternately for a second a
case: 256 calls outstanding from 16 threads, Zipf-skewed, every answer checked. `eth_call` is Uniswap V2's `getAmountsOut`, and the
estimate is of an ERC-20 transfer. Receipts and logs come from 1,000 transfers in one block, whatever the size of the state. One gateway
(4 I/O threads and 4 for calls) faces an anvil that may use all 32 cores. Release builds, load average 14 to 37.

Each figure is its worst round, and the ratio is the worst of one round's pair. The last two columns are the receipt wait of 500 token
transfers a second, p50 / p99 in ms.

| Accounts | Reads | Writes | Flotilla /s | Anvil /s | Ratio | Flotilla's wait | Anvil's wait |
|---|---|---|---|---|---|---|---|
| 1,000 | `eth_getBalance` | no | 134,201 | 570,174 | 0.2 |  |  |
| 1,000 | `eth_call` | no | 102,412 | 76,424 | 1.2 |  |  |
| 1,000 | `eth_estimateGas` | no | 80,947 | 22,678 | 2.8 |  |  |
| 1,000 | `eth_getTransactionReceipt` | no | 26,789 | 14,162 | 1.4 |  |  |
| 1,000 | `eth_getLogs` | no | 43,726 | 21,022 | 1.9 |  |  |
| 1,000 | none | yes |  |  |  | 27 / 41 | 32 / 83 |
| 1,000 | `eth_getBalance` | yes | 47,226 | 112,633 | 0.3 | 25 / 61 | 29 / 58 |
| 1,000 | `eth_call` | yes | 42,911 | 21,894 | 1.6 | 28 / 47 | 39 / 73 |
| 1,000 | `eth_estimateGas` | yes | 43,301 | 9,488 | 2.7 | 26 / 46 | 70 / 123 |
| 1,000 | `eth_getTransactionReceipt` | yes | 11,226 | 10,050 | 1.1 | 26 / 50 | 70 / 107 |
| 1,000 | `eth_getLogs` | yes | 64,624 | 30,660 | 2.0 | 21 / 47 | 37 / 55 |
| 1,000,000 | `eth_getBalance` | no | 89,435 | 393,295 | 0.2 |  |  |
| 1,000,000 | `eth_call` | no | 98,619 | 71,860 | 1.3 |  |  |
| 1,000,000 | `eth_estimateGas` | no | 64,967 | 27,468 | 1.9 |  |  |
| 1,000,000 | `eth_getTransactionReceipt` | no | 69,807 | 9,503 | 3.9 |  |  |
| 1,000,000 | `eth_getLogs` | no | 53,517 | 18,430 | 2.1 |  |  |
| 1,000,000 | none | yes |  |  |  | 22 / 28 | 7,468 / 9,961 |
| 1,000,000 | `eth_getBalance` | yes | 83,873 | 159 | 445 | 21 / 36 | 7,401 / 7,962 |
| 1,000,000 | `eth_call` | yes | 90,007 | 124 | 703 | 21 / 52 | 6,261 / 6,890 |
| 1,000,000 | `eth_estimateGas` | yes | 59,702 | 122 | 166 | 23 / 65 | 6,810 / 7,371 |
| 1,000,000 | `eth_getTransactionReceipt` | yes | 9,336 | 10,320 | 0.9 | 30 / 70 | 9,234 / 12,327 |
| 1,000,000 | `eth_getLogs` | yes | 28,392 | 18,183 | 1.6 | 34 / 56 | 8,000 / 8,573 |

The small state is one run of three rounds. The large one (with 1,000 pools, against 10) is four runs of one round; one ended before its
write cases, when anvil gave up on a receipt after its own timeout.

The aim of 2x is **not met** on balances or quotes without writes, nor on receipts in their worst rounds. Reads do not starve writes:
the median wait stays within 12 ms of its figure without reads, though the p99 rises by up to 42 ms. Anvil's collapse on the large
state is its mining, which takes about 2 s a block and stops state reads meanwhile; it says little about Flotilla.

### What the benchmark got wrong at first

- **One client thread.** It showed balances level, at 63,000 and 65,000 a second. With more threads anvil does over 400,000, and
  may still be limited by the client. No client thread is more than 52% busy against Flotilla.
- **Anvil's automatic mining** makes a block for each transaction. Its receipts waited up to 3 s on the small state, and timed out on the
  large one. The script now mines for it, every 20 ms at most. That also gives both servers the same blocks to search for logs,
  where the first version gave anvil 2,000 and claimed 12x.
- With `--prune-history`, anvil fails about 1% of the calls that run while it mines. They are counted apart.

### What changed in the gateway

- Calls first took a semaphore and then a blocking task, so a worker idled through two wake-ups between jobs. Threads that pull from one queue fixed that.
- Log queries decoded every part again. A sealed block's logs are now cached, which filters and subscriptions share.
- **A convoy.** Balances, quotes and estimates all stopped near 90,000 a second, with a flat profile and under two cores busy. Every read
  asks the log for its committed position, and those sharing an answer passed through one async mutex, each waking the next. They now await
  one shared future. Small state, no writes, three rounds before (8 client threads, load average 38 to 48) and after: balances 45,000 to 93,000, then
  134,000 to 178,000; receipts 18,000 to 24,000, then 42,000 and 81,000 while the gateway held their slot. Anvil also gained from the quieter
  machine and the wider client, so part of that is not the change. On the large state, with the same client, receipts went from
  1.2x anvil (one round) to at least 3.9x, and balances from 52,000 to at least 89,000.
- **Old logs.** Late in a run, log queries fell from 70,000 a second to 12,000. The gateway had let the slot go, and fetched
  its whole block from a chain node for each query, only to find its logs cached. Fetched blocks are now kept, up to 64 MiB: 65,000 to 79,000
  at that stage on the small state.

### What is left

- A balance cost about 20 µs of gateway CPU before the convoy's fix, with nothing over 10% of the profile (`memmove`). Each also waits for
  a round trip to the log, which anvil has no need of. I expect no small change to close that gap; more gateways share the load.
- Receipts fall to between 9,000 and 36,000 a second late in a run. From reading the code, a slot that has been let go costs two calls
  to a chain node for each receipt, and nothing caches them.
