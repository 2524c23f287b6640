# N437: heavy readers wait unrefused, and slow sends (fixed in part)

**Found by** a model's load test of reads.

**Cause.** Only sockets that had never sent ran on the readers' runtime. Each HTTP batch took turns of 2 ms on the one that serves sends.

**Fix.** An HTTP batch of over 4 KiB with no send runs with the readers.

**What is left.** A socket that has sent keeps its reads beside its sends, since one task polls both. The busiest sockets still wait for their turn to be read: refusing their requests would take the time that the others' reads need.

**Tests.** In `memory.test.mjs`, "long batches of reads over HTTP…" failed before the fix. "Known issue N437" shows what is left.

**Cost.** Such a batch passes between threads twice, and waits behind other readers.
