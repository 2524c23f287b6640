# N1440 and N1441: `archive prune` deleted the snapshots that an escape needs

- **Found by:** a model tester of the operator's tools, with a syncing Ethereum node, and with a directory that had only the config and the operator's key.
- **Cause:** `payable_slot` read at whatever block the node called its newest. And the test for a bridge took a genesis that it could not read for one with no bridge, though the config said otherwise.
- **Fix:** `payable_slot` needs a node that is in the present, as `restore` did already. `has_bridge` believes the config, and fails unless it can read the genesis that shows there is none.
- **Cost:** `prune` and `restore` need the genesis files even without a bridge, because a config from before 0.6.0 does not say.
- **Test:** "prune deletes nothing on the word of a stale node…", in `tests/clients/bridge/unarchived.mjs`.
