# N639: viem's simulation with asset changes misses the open block (open)

- **Found by:** a model tester of calls and estimates.
- **Showed:** just after a mint's receipt, `simulateCalls` with `traceAssetChanges` said that a transfer of those tokens would fail.
- **Cause:** viem pins `latest` with `eth_blockNumber`, which is the newest sealed block.
- **Fix:** none. Naming the open block there would make stock log watchers skip the rest of it. `experimental_preconfirmationTime` in the package's chains would make `pending` viem's default for every action, `getBlock` too, and helps no other chain definition. Neither was built.
- **Test:** `known("N639")`.
- **Cost:** none.
