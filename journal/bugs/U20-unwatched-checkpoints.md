# U20: nothing watched for a false checkpoint

- **Found by:** a model reviewer of the known issues.
- **Showed:** one that outlasted its delay could take everything.
- **Cause:** comparing was left to the operator.
- **Fix:** each attester compares every checkpoint with its own history, and a difference or an unknown slot raises a critical alert. That left the owner to pause in time, so attesters now veto it too, and two vetoes drop it.
- **Test:** `Keys.t.sol`, `tests/clients/bridge/vetoes.mjs`, and "an attester reports a false checkpoint" in `tests/clients/bridge/ethereum.mjs`. Also `tests/alerts.yml`.
- **Cost and limits:** two attesters can now force a freeze: see [the design](../bridge-keys-and-freezes.md). `served` is not compared, since attesters may excuse different exits.
- **Without the fix:** with no comparison, the test's metric never named the forged checkpoint. With `FlotillaFalseCheckpoint` or `FlotillaUnknownCheckpoint` removed, `tests/alerts.yml` failed.
