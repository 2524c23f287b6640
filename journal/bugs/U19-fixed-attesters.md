# U19: attesters could never be replaced

- **Found by:** a model reviewer of the known issues.
- **Showed:** by reading. Leaked or lost keys added up for ever.
- **Cause:** both contracts set them only at construction.
- **Fix:** the owner and three attesters announce a rotation, anyone finishes it 14 days later, and a queued message tells the bridge. Attesters check a genesis against the portal's first attesters, since its present ones may differ.
- **Test:** `Keys.t.sol`, `stepRotate` in the invariants, and "after a rotation the new key counts on both sides".
- **Cost and limits:** a leaked key counts for 14 more days. See [the design](../bridge-keys-and-freezes.md).
