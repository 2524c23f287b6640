# N1883, N1884: a history server can refuse though it has every final block (N1883 is open)

- **Found by:** a model tester of the fixes for stale readers and slow gateways.
- **N1883:** while finality stalls, it refuses `latest`, since that looks like stores that have stopped. From its two stores alone it cannot tell those apart, so a fix needs the log to write a heartbeat to the archive. It is an expected failure in `stale-readers.test.mjs`. The error for a short outage of the archive now says to ask again.
- **N1884:** one that prints `ready` at block 1 refuses subscriptions for up to 0.6 s. That block's timestamp is zero, so it counted as long overdue. `ready` now waits for the second. The test is in `known-operators.test.mjs`.
