# N639: viem's simulation with asset changes misses the open block (a limit)

- **Found by:** a model tester of calls and estimates.
- **Showed:** just after a mint's receipt, `simulateCalls` with `traceAssetChanges` said that a transfer of those tokens would fail.
- **Cause:** viem pins `latest` with `eth_blockNumber`, which is the newest sealed block.
- **Fix:** none. A gateway cannot tell that request from a simulation of the past, so only the number or viem's default tag can change. Both were tried, below, and do more harm.
- **Test:** "viem's simulation with asset changes sees the open block only at `pending`".
- **Cost:** none.

Each row is four simulations and ten payments, with viem 2.58 and slots of 2.5 s. The last was tried by raising the number in the client's transport.

| Attempt | Right simulations | What else changes |
|---|---|---|
| None | 0 | |
| `experimental_preconfirmationTime` in the chain's definition, which makes `pending` the default | 4 | `watchBlocks` gave none of the ten payments, where it had given all, and `getBlock` has no hash. |
| `eth_blockNumber` names the open block | 4 | Each waits for the seal, up to 2.5 s, as would every read that a client pins so. The number is ahead of the `latest` block, and counts a confirmation that has not happened. `watchBlocks` missed nothing, against an earlier guess. |
