# A slow gateway, voter or link

## The problem

At full size [17 to 40 windows of 60](where-the-time-goes.md) had a p99 over 100 ms. Each followed one starved machine or lossy link, and a send stays with its gateway. One gateway in four has 25 times the sends that a p99 forgives.

We reproduced it with 15 nodes on four crowded cores: four gateways, five voters, and 1,500 tx/s of `tidewater.toml`. A stall was SIGSTOP and SIGCONT at random around a mean. Losses were nftables rules on one node's ports, its clients' included. Calm windows had a p99 of 45 to 110 ms there, so only large effects show.

## A gateway stands aside

[The manual](../docs/design/health.md#a-slow-gateway) has the rule.

| Option | Why not |
|---|---|
| Judge by the sends' waits | They depend on what clients send, so a client could take a gateway out. And one that is aside has none. |
| A fixed limit | A slow builder or log would take every gateway out. |
| The builder decides | It would need a new message in its stream, and would know nothing just after a takeover. |
| One delay for each gateway | A slow leader lengthens every round trip, which would hide one gateway's stalls. |
| Refuse sends, or close WebSockets | A client with no balancer would lose its service or its subscriptions. |
| Close every HTTP connection while aside | A client with no balancer would pay a handshake for each request, on a bad link. It closes for 10 s. |
| Count losses on clients' connections | Those show the clients' links too. |
| Give a full gateway extracts too | It needs a second ledger, and the small stream would still cross the bad link. Sending gateways are that design already. |

These lost on paper. A healthy gateway asks nobody, so calm traffic has no new message.

## Voters

Two voters cut each frame's extracts, and four of five pass on its shares, in turns. With two starved voters, both cutters were starved for one frame in four or none, by their places, and a full gateway always lacked a third share. The builder already timed each share's acknowledgement, so it now gives those duties last to a voter whose recent worst is over twice the second quickest's, plus 10 ms.

## Lost packets

Linux resends a packet that nothing follows after 200 ms at least. Connections between nodes now ask for 20 ms, which kernels have allowed since 6.15. Clients' connections keep 200, since their ends delay acknowledgements by 40 ms or more.

## Results

Each fault began after 10 s. Figures are in ms, and each is one run. `load` had `--balanced` in the new gateway rows, which models a balancer of HTTP requests.

| Fault | Measure | Before | After |
|---|---|---|---|
| A gateway stalls for 90 in 290 | Each window's p99 | 144; 166, 166 | 76, 47; 91, 76 |
| For 120 in 370, with 200 sends a second over HTTP through HAProxy | The same | 155, 152 | 96, 51 |
| Its link loses 5% | The same | 278, 228 | 73, 50 |
| A full gateway's loses 2% | The same | 102, 79 | 84, 69 |
| The builder stalls for 40 in 240 | Gateways that stood aside | | None |
| Two voters stall for 120 in 270, with 1, 4 and 2 full gateways | Bodies and extracts that were late, of about 7,500 | 277, 230, 270 | 0, 20, 10 |
| | Their mean wait | 6.0, 4.8, 5.9 | 0.05, 0.6, 0.3 |
| | The window's p99 | 90, 89, 94 | 39, 81, 69 |
| | The same in two earlier, noisier pairs | 158, 117 | 129, 111 |
| The builder's link loses 2% | The worst second's p99 | 253, 214, 237 | 143, 101, 61 |
| | The window's p99 | 156, 115, 160 | 120, 78, 55 |
| The leader's link loses 5% | The same | 80 | 91 |

A starved leader alone moved nothing before either. Quicker resends added no needless ones in a calm run: 146 against 401, of about a million packets.

## Wrong guesses

- **Quick resends hid a lossy link.** With 5% loss the gateway's own delays stayed near the tolerance, and it took 11 s to step aside, while its clients still waited 200 ms. So it now counts lost packets too.
- Three late round trips in 5 s took a healthy gateway out for 2.5 s, as a cold cluster started. That sign now needs six.

## What is left

- Finding a slow gateway takes 1 to 2 s, which can still spoil the window in which the trouble begins.
- A WebSocket stays with its gateway.
- When most gateways or three of five voters are starved, nothing better is left.
- Chance can take one gateway out when a shared fault begins. It did in one of three runs with a lossy builder, and for 0.25 s in one of five with starved voters.
- No mixed cluster was measured. An older peer's delayed acknowledgements may cause needless resends.
