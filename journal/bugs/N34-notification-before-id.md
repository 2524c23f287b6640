# N34: events came before their subscription's id

**Found by.** A model tester of the gateway.

**How it showed.** In a WebSocket batch with a slow call, events came first, and clients dropped them.

**Cause.** The feed began at the call, and the batch replies when all of its calls have ended.

**Fix.** A subscription takes its place in the log at the call, and starts when its reply's `Delivery` ([N18](N18-filter-skips-in-batch.md)) is
confirmed. A sending gateway then tells the full one to start it. If the reply is lost, the subscription ends.

**Rejected.** Holding events in the socket or the link: the batch's other replies queue behind them, which deadlocks. Subscribing last: it misses the
events of the batch's own sends.

**Test.** `tests/clients/streams.test.mjs`: "in a batch, a subscription has the events since its call…".

**Cost.** One more message between gateways for each subscription.
