# Gateways that only send

The receipts from the builder that this page describes were later removed, as [nothing checked them](bugs/K7-unchecked-receipts.md). [Extracts from the log](own-entries.md) replaced them, and [tunnels are now shared](shared-tunnels.md).

## The problem

Every gateway followed every frame: about 6 µs and 400 bytes for each of the network's transactions, and more on slow machines. So a gateway
added for sends made the network dearer, and at 500,000 tx/s following alone would take three of its eight cores and 200 MB/s.

Unless said otherwise, figures come from one 32-core machine that other work kept at a load average of 50 to 180. Rates and waits there mean
little, CPU times are high, and each figure is one run.

## Who gives a gateway its receipts

Only the third was built. The others lost by arithmetic.

| Source | |
|---|---|
| The log, by chain | A client may send for any chain, so a gateway would need every part. |
| A full gateway, or a log node | It must read every part first, after the commit. That keeps the wall, and puts it on every receipt's path. |
| **The builder** | It has the results unpacked and knows who submitted what. They travel while the frame is being committed. |

The builder's word is tied to the log by the header. An *extract* is a frame's header with one session's receipts. The gateway hashes the header itself,
waits for the log to commit that hash, and extends its tip with it as a full gateway does. Block hashes and the totals of earlier frames therefore come from committed
data. A receipt's own fields come from the batch that the frame was packed from. They are not checked against the part's hash, which would need the whole part.

**Extracts only save work.** If one is 100 ms late, the gateway reads the frame from the log and treats it as a full gateway would. That one rule covers a builder that
dies between the commit and the delivery, a gateway that starts in the middle of a slot, and a frame that was corrupted on purpose. The builder may forget them freely.

I first meant to skip frames while nothing is pending. But a receipt's index counts from the start of its block, so a frame that has to be read from the log needs every earlier
header of its slot. A starting gateway still reads the open slot's frames whole, because the log serves no headers alone.

## How reads get to a full gateway

| Option | |
|---|---|
| A WebSocket to its public port | Traffic between nodes must be authenticated, and injected partitions would miss it. |
| One call between nodes for each read | Replies of 64 MiB would sit uncounted in both nodes, and subscriptions would need polls. After a reorg, 300,000 requests wait at once. |
| **A tunnel for each connection, carrying WebSocket frames** | The full gateway serves it with the code, limits and back-pressure of any socket, under the client's address. An HTTP client that keeps no connection pays a TLS handshake for each request. |

Every read there starts by reaching the log's committed position. So read-your-writes and monotonic reads needed nothing new, even when reads move to another full gateway.
What only the sending gateway knows (`pending`, `refused`, acknowledged nonces) is added to the answer afterwards, and full gateways now do it the same way.

Two things that I nearly missed. A gateway must not refuse a transaction that it has shown, so it remembers the hashes in relayed answers. And a filter's poll must not be
repeated when its tunnel breaks, since the first may have moved the filter on.

## What it gains

| Run | Full | Only sends |
|---|---|---|
| Four gateways with equal shares of 18,000 tx/s served: cores | 0.54 | 0.33 to 0.37 |
| Two gateways, 30,000 tx/s offered, development build: cores | 1.21 | 0.79 |
| Separate machines, one full and three sending, 100,000 tx/s for 60 s: from a frame's start to its receipts, median and p99 | 22.5 and 46 ms | 18 and 30 ms |

In that last run the four gateways took 97 µs a transaction, where four full ones had taken 115 to 126 in other runs. From 130,000 tx/s the full one was the first limit, so it should get fewer sends.

Alone on eight cores, a sending gateway took 46 µs a transaction at 20,000 tx/s, and had 176 MB resident. That would be 3.7 cores at 80,000, **but 80,000 through one gateway has not been run.**
Nor has the builder's cost been measured by itself.

## The send path

That profile is flat: signatures 30%, the kernel 20% and half of that wake-ups, the allocator 8%, copying 5%, hashes and blooms 5%. The allocator's share is cache misses,
spread over some twenty allocations.

| Change | Before | After |
|---|---|---|
| Signatures gather for a moment after every small chunk, and a send's hex is scanned once less and then decoded in place | 54 µs at 15,000 tx/s, of which the kernel had 16% | 51 µs, and 15% |
| Two or four threads in place of eight | 48 µs | 44 and 58 |

**Neither shows above the noise.** I expected fuller lanes to halve the signatures' cost, and their share did not move. On so crowded a machine sends probably arrive in bursts anyway.
Following in a full gateway is unchanged: it needs every hash for its index and every write for its view.

## Reads

`reads.bench.mjs --rounds 1`, without writes, in thousands a second. The second column has no task for each read, compares log criteria where it hashed them, and remembers where final
transactions lie. The third also lets four round trips to the log overlap. Anvil's range covers all five runs.

| | Before | Cheaper reads, two runs | With overlap, two runs | Anvil |
|---|---|---|---|---|
| `eth_getBalance` | 15.5 | 11.4, 10.5 | 16.5, 18.4 | 29 to 53 |
| `eth_call` | 10.5 | 11.4, 11.9 | 15.5, 15.5 | 5.3 to 8.1 |
| `eth_estimateGas` | 10.7 | 18.8, 12.2 | 18.0, 17.3 | 2.5 to 4.3 |
| `eth_getTransactionReceipt` | 11.7 | 12.8, 12.7 | 16.5, 14.4 | 4.8 to 6.6 |
| `eth_getLogs` | 10.6 | 20.3, 19.4 | 21.8, 18.2 | 6.0 to 10.3 |

These are a tenth of a quiet machine's rates, and need repeating on one. **Balances stay far below twice anvil's rate.** With 256 outstanding, a rate is 256 over the wait, and the wait holds a round trip
to the leader and one from there to a majority. A read lease would remove both. It would rest on clocks, and every receipt would have to outwait it, so I did not build one.
