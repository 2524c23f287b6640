# N595: idle sockets kept a gateway full

**Found by** a model tester of limits. After 2,100 sockets had each made one call of 128 KB, an idle gateway refused a log query of 1.3 MB, and its follower stopped.

**Cause.** The WebSocket library's read buffer never shrinks, so neither did its charge. Its write buffer does not shrink either, and that was not counted at all: 1,000 idle sockets took 466 MiB after one long call and reply each. The HTTP library's buffer was charged for life too.

**Fix.** Both of a socket's buffers are counted beyond 8 KiB. The library is made anew over the same stream once it has written everything, holds no part of a message, and has seen no close. An HTTP connection whose buffer has grown is closed after its reply, unless seven eighths of the clients' memory is free.

**Rejected.** Ending only the charge would hide real memory. Evicting idle sockets would end their subscriptions.

**Tests.** `an_idle_socket_holds_nothing_for_its_long_messages_and_loses_none` and `an_http_connection_whose_buffers_grew…`. "An idle socket takes little…" in `proportion.test.mjs` measures the process, and failed before the fix.

**Cost.** A socket allocates its buffers again after each burst of over 4 KiB. On a busy gateway, an HTTP client connects again after a request of over 8 KiB.
