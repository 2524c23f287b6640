# N1883, N1884: a history server can refuse though it has every final block (open)

- **Found by:** a model tester of the fixes for stale readers and slow gateways.
- **N1883:** while finality stalls, it refuses `latest`, since that looks like stores that have stopped. A short outage of the archive fails reads with advice that is for a restore.
- **N1884:** one that prints `ready` at block 1 refuses subscriptions for up to 0.6 s. The cause was not traced.
