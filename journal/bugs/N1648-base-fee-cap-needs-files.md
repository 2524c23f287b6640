# N1648: `params set` skipped the bridge's cap on the base fee

- **Found by:** a model tester of the operator's tools, from a directory with only the config and the operator's key.
- **Showed:** 200 times the first fee was taken, and no exit could run.
- **Cause and fix:** those of [N1441](N1440-prune-believed-a-stale-node.md).
- **Left:** only the command checks. The ledger does not know of a bridge.
- **Test:** `a_missing_file_does_not_lift_the_bridges_cap_on_the_base_fee`.
