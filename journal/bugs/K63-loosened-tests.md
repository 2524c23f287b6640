# K63: tests that were loosened since 0.1.0

**Found by** a model's audit. Each is either restored, or has its reason here. **Cost.** The verifier's memory test takes about 15 s longer.

## Clients and the verifier

| Test | Change | Reason | Now |
|---|---|---|---|
| Block traces, `traces.test.mjs` | c6b7266 compared flat lists of frames | A block's trace became its chain's share, so it no longer equals the transaction's. Nesting was lost by accident. | Whole trees are compared again, with the share worked out from the manual's rule. |
| The verifier's memory | 458ecbd halved its keys | Only to save time. | It has all of them again. |
| Ponder | 95a21a2 gave it a cluster with 4,096 slots of state | Ponder traces from 30 blocks back at each start, and retries for ever if one has expired. The shared cluster keeps 24 s, so the test raced Ponder's start. The same commit added a backfill, and the manual gives the setting. | It stays. The manual's 128 slots last 51 s in that cluster, which would be a race again. |
