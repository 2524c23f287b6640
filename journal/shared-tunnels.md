# A sending gateway's clients share its tunnels

## The problem

Each client's connection opened its own TLS connection to a full gateway. Two stress tests showed what that cost.

| Load on a sending gateway | Before | After |
|---|---|---|
| 520 reads a second on short HTTP connections, for 65 s | The machine's ports ran out at about 14,100. Others' sends waited up to 56 s | None of 33,799 reads failed |
| 8,000 idle sockets that had each read once | Each counted as 128 KiB, so sockets were evicted | All stayed open |

## The choice

Four tunnels carry a yamux stream for each client. The stream holds what the tunnel did, so the full gateway still gives each client its own limits and back-pressure, and no method changed.

- A stream closes after an idle second, unless it has a subscription or has polled a filter. So idle clients take no place on the full gateway.
- Its window of 256 KiB counts against the client only while the client holds up reading.
- One stream of each tunnel carries the beats that every client's used to.

| Not built | Why |
|---|---|
| A pool of tunnels, lent for one request | Subscriptions and slow reads would still take one each |
| Tagging calls with their client, on one WebSocket | One slow reader would stop all, unless we wrote flow control ourselves |
| HTTP/2 | It adds a window for the whole connection, and requests that we do not need |

**The cost.** A lost packet now delays a quarter of the relayed reads, and one gateway's relayed reads are limited to what four connections carry. Neither was measured.
