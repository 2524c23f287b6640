# N1680: `up --bridge` could not resume after ten minutes

- **Found by:** the model that fixed [N1316](N1316-a-syncing-node-paused-payments.md), when that bug's case could no longer deploy on an old anvil. No release had it.
- **Cause:** that fix takes an old node for silent. An anvil that has loaded its state shows its last run's block for a second, and `up` read the portal at once.
- **Fix:** `up` mines a block first.
- **Test:** `up_resumes_a_bridge_whose_anvil_stopped_an_hour_ago`.
