# N85: a filter stuck at a block with two million logs

**Found by.** A model tester of recovery.

**How it showed.** Every poll said to retry.

**Cause.** A poll added whole blocks to its reply, which passed the bound on memory.

**Fix.** Pages end at any log, and a filter keeps its place within a block. A poll gives what it has at 64 MiB, after 5 s, or at an error.

**Test.** `tests/clients/streams.test.mjs`: "a poll stops within a block…".

**Cost.** None.
