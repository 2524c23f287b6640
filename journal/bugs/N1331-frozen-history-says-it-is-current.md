# N1331: a history server whose stores had both stopped said that there was no more

- **Found by:** model testers of the manual, and of payments and history (N1469).
- **Showed as:** 45 blocks behind, it gave `hasMore` false and `eth_syncing` false.
- **Cause:** it took "neither store has the next slot" for being current.
- **Fix:** that holds only until the next slot is due. See [one rule of freshness](../one-rule-of-freshness.md).
- **Cost:** the server of a network that has stopped has no `latest`, and one whose clock is over a window of unfinal slots fast counts as behind.
- **Test:** `the_next_slot_is_due_…` in `crates/index`, and "a history server whose archive and index have both stopped…" in `tests/clients/stale-readers.test.mjs`.
