# One window for the whole wait

This adds to [the earlier loop](flow-control.md), and replaces its `Surge` and the follower's share in it.

## The problem

On ten saturated cores at three times capacity, 0.5.0 gave 579 to 103,186 outcomes later than 1 s in four runs. Receipts averaged 1,073 ms while the builder reported at most 42. The windows followed the longest wait that a queue measured, and the time went on some ten hand-offs that none did. Verifiers at idle priority also starved, the pace took that rate for their capacity, and service fell from 57,000 to under 4,000 a second.

## The choice

[`Flight`](../crates/lanes/src/flight.rs) holds each line to what it serves in a span, which by Little's law bounds the mean wait. A trial of that rule alone, with one window of 512 plus 200 ms of receipts, had no late outcome in two runs. Each addition mends a way in which that form refuses what it should serve.

| The bare rule | Instead |
|---|---|
| Refuses a step from nothing to 40,000 after 13 ms | Nothing is refused until sends are older than the span |
| Refuses in any hiccup of 200 ms | It starts at 500 ms of the usual rate, and only then tightens, by half of the places that come free |
| Shrinks on a path slower than 200 ms | The span is a quarter over the least recent wait, or over the builder's wait for the log |
| Counts early nonces, which stay 5 s | Sends that later ones have overtaken do not count, nor as many as the builder has parked |
| Refuses through a takeover | While nothing is served or the builder is recovering, the usual rate stands, and twice that is taken. Once service resumes the backlog may be 2.5 s |

`lanes/tests/flight.rs` runs it in front of a bottleneck that reports nothing, at 2,000 to 100,000 a second.

**The queues' reports stay,** which was not the plan. This is from the model and from reasoning, not from a cluster.

- Alone, the rule keeps a storm's queue at 200 to 360 ms, and the reports keep it under 80. A sender's payment waits behind its own swap, and promise 12 gives bystanders 100 ms.
- A shorter span needs the path's own time. Gateways that estimate that differently get unequal shares, since each one's rate is its spare places over the gap between the wait and its span.
- It cannot act before sends are late. At twenty times capacity, what it admits by then is a fifth of that second's refusals, all at the deadline.

| Tried | Result |
|---|---|
| Let the path's time rise whenever the limit fails to shorten the wait | It crept: after a minute at twice a capacity of 20,000, the wait was 664 ms |
| Let a line keep 512 places at any rate | At 2,000 a second the first waits reached 1,024 ms |
| Let it keep 64 while they all meet their deadline | In four simulated surges on a slowed builder, 10 seconds had slow refusals. Such refusals now take their places away, and 5 have |

**Left:** if the path turns slower than the span during an overload, for a reason other than the log, a gateway serves only 576 sends in each such excess until the load falls.

## Takeovers and redos

A cold successor's forecast wait passed 1 s, and the windows then refused until it was 30 ms. For 6 s after a takeover the builder now reports no wait and spares its backlog, while that is over a frame and would drain in 4 s. A smaller backlog keeps its deadline, so a dead shard's refusals stay prompt.

A redo that was forecast to end too late used to give up both its long turns and those who waited. It now keeps the turns, and spares the backlog for as long as each send's own 8 s will do.

## Priorities

The trial ran verifiers and chain nodes at ordinary priority and gateways at −5, which takes privileges. Instead, every other role on a shared machine takes +5.

[Idle priority](seal-work.md#idle-priority) keeps a seal's work out of receipts' way, so it stays for a machine that idled 15% of the last slot, and a record at most a quarter larger than the last. The pace also no longer follows verifiers that show under a third of what they had kept up with: it falls from 70% of that, by 30% a slot. Applying that floor always made a real loss of half the capacity take a slot longer to mend.
