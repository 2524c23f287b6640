# K19: clients can take a gateway past its 1 GiB (now a stated size)

**Found by** a model's audit, and then by a model that flooded each limit in the manual and read the gateway's peak resident memory.

**Causes and fixes.** Some memory was not counted, or only after it was taken.

| Flood | Peak before, MiB | Cause | Fix | After |
|---|---|---|---|---|
| 1,000 batches of 10,000 calls | 3,234 | A batch was built even if its connection had just been evicted | It is refused before it starts | 1,525 |
| 300 calls with 100,000 overrides | 2,558 | Parsed arguments counted as twice their text | Each object and item counts too, before parsing | 1,384 |
| 16,000 unfinished headers | 2,290 | The HTTP library's buffer was not counted | It grows with what has been read | 1,053 |
| 300 calls of 5 MiB, to a sending gateway | 1,881 | The relayed copies were not counted | They are | 1,612 |
| 100 queries of 44 MB of logs | 1,772 | The allocator | None | |
| 100 stalled sockets | 1,578 | The same | None | |
| 100 unread batches of large replies | 1,814 | The same | None | |
| 500 unfinished bodies | 1,515 | The same | None | |

Each is one run of a development build on a busy machine, from about 65 MiB.

**What is left.** With a counting allocator, the last four had peaks of 1,110 to 1,320 MiB in use, caches included. The rest is freed memory that mimalloc holds.
For the logs, sockets and bodies, purging after 100 ms left peaks of 1,517 to 1,695 MiB, reclaiming pages as they are freed 1,549 to 1,717, and no huge pages 1,371 to 1,542.
So none was kept. Nodes keep freed memory on purpose, since faulting it in again delays receipts. A lower count would refuse the sixteen large queries that are served today.

**Later.** Idle connections were outside the count, and 65,536 of them took 3.2 GB more. Each now counts as 48 KiB, and they may fill three quarters of the clients' memory, which grows with `cache_mib` past 1 GiB. A body that is still coming counts twice, for the buffers that it has outgrown. Large replies can still take the gateway to 1.8 times its count, and the manual sizes it at twice.

**Tests.** `memory.test.mjs`: "arguments count as…" and "batches that there is no memory for…". `unfinished_headers_count_as_memory` and `idle_connections_count_as_memory`. `floods.test.mjs` holds the overrides to 2 GiB, and 40 waves of unfinished bodies to 1 GiB.

**Cost.** A sum under the connection's lock at each read, and two scans of each read's arguments.
