# N305: `cast run` fails after a transaction from another chain (open)

**Found by** a model tester of applications. For a plain transfer it said `call gas cost (21000) exceeds the gas limit (0)`.

**Cause.** Foundry first replays the block's earlier transactions. A block lists one from another chain as an ordinary transaction with no gas.

**Not tried.** Its effects on this chain are not those of any one call, so no listing lets a single-chain EVM replay it. If Foundry skipped it, the trace would run on wrong state with no error.
`debug_traceTransaction` gives the true trace.

**Test.** "known issue N305" in `tests/clients/foundry.test.mjs`.

**Cost.** None.
