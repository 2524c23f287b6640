# N51: a WebSocket header cost 2 MiB that was not counted

**Found by.** A model tester of libraries and the operating system.

**How it showed.** 700 sockets that each announced a 5 MiB message added 1.4 GiB.

**Cause.** The library takes room for a frame at its header, and the gateway counted only bytes that had come.

**Fix.** `rpc/inflow.rs` follows the headers, and a socket is charged for the longest message announced.

**Test.** `tests/clients/memory.test.mjs`: "a message counts from its header on", and the unit test in `rpc/inflow.rs`.

**Cost.** Each frame's header is parsed twice.
