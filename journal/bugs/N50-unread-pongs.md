# N50: pings that were not read grew a gateway without bound

**Found by.** A model tester of libraries and the operating system.

**How it showed.** One socket added 1.4 GiB in 7 s.

**Cause.** The WebSocket library queues a pong for each ping, outside the backlog.

**Fix.** After 64 pings, reading waits until the library has written all that it holds.

**Rejected.** `max_write_buffer_size`: pongs would then fill the room that replies need.

**Test.** `tests/clients/memory.test.mjs`: "pongs that are not read…".

**Cost.** None.
