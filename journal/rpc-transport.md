# The RPC transport, and what a gateway costs

All figures were measured with the optimised dev profile on a shared 32-core VM whose load average was 30 to 130. CPU times are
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
parallel by chain, or gateways that only send and keep no view.

## Reads

`tests/clients/reads.bench.mjs`: 1,000 accounts and one small contract, skewed, 256 calls outstanding on four WebSockets, every answer
checked, no write load. One run each, in calls a second.

| Method | First version | Anvil then | Now | Anvil now |
|---|---|---|---|---|
| `eth_getBalance` | 36,014 | 37,162 | 63,307 | 65,100 |
| `eth_call` | 5,856 | 10,103 | 49,517 | 38,896 |
| `eth_estimateGas` | 11,041 | 11,998 | 46,244 | 16,339 |
| `eth_getTransactionReceipt` | 24,093 | 27,098 | 23,449 | 29,888 |
| `eth_getLogs` | 609 | 1,153 | 13,529 | 1,114 |

The machine was quieter for the second run, so compare each with its own anvil. The client is one Node.js thread, and probably
limits the balance and receipt rows for both servers. Flotilla's figures include asking the log for its committed position, which
concurrent reads share.

- Calls first took a semaphore and then a blocking task, so a worker idled through two wake-ups between jobs. Threads that pull from one queue fixed that.
- Log queries decoded every part again. A sealed block's logs are now cached, which filters and subscriptions share.
