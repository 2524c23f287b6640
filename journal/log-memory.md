# Why log nodes outgrew their cache

With a directory for an archive and `cache_mib = 96`, a model tester's log nodes of 0.3.0 reached 590 MiB in two minutes and 1,133 in 35. Limiting an archive to 32 threads had halved that, but they still grew.

**Cause.** Reads allocated their buffers on tokio's blocking threads. The scrub's bursts keep 50 to 70 of those alive, and mimalloc keeps pages of each size for each thread.

**Fix.** The caller allocates the buffer, and the blocking thread only fills it. Purging freed memory would cost page faults in every slot, and fewer threads would slow a hung mount's recovery. Neither was tried.

| Three nodes' MiB, at 500 tx/s with 300 ms slots | After 60 s | After 200 s |
|---|---|---|
| Before | 203, 193, 203 | 285, 291, 319 |
| The archive's reads | 131, 131, 131 | 131, 133, 201 |
| The log's own reads too | 121, 127, 123 | 127, 131, 123 |
