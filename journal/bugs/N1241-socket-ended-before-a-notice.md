# N1241: a socket ended 91 ms after a reorg, with no notice of it (a limit)

- **Found by:** the simulation, in a seed that was not kept, 1.6 s after a power cut. A seed repeats only on its own executable, so why that socket ended stays unknown.
- **No receipt, status or read was wrong.**
- **Why no fix is possible:** a connection can end between any event and its delivery. Writing the notice before other replies only moves that moment. So a client must ask again after a lost connection, and [the manual](../../docs/build/reorgs.md#tracking-receipts) says how.
