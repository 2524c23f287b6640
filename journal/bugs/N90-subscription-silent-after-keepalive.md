# N90: subscriptions were silent on a connection that had served an HTTP read

**Found by.** A model tester of the clients.

**How it showed.** Behind a proxy that reuses connections, a sending gateway gave ids and then no events.

**Cause.** The WebSocket took over the link that the HTTP read had made, which had nowhere to send notifications.

**Fix.** A WebSocket has a link of its own.

**Test.** `tests/clients/streams.test.mjs`: "a subscription works on a connection that served an HTTP read…".

**Cost.** None.
