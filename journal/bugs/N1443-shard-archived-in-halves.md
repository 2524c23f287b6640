# N1443: a split that was undone left its shard archived in halves

- **Found by:** a model tester of the operator's tools.
- **Showed as:** the shard got no more snapshots, and its next copy read every record since genesis.
- **Cause:** a node kept the parts' manifests for good, and copies and restores read only the whole's.
- **Fix:** once the parts are proved and equally far, the node writes their rows as one run, and one manifest takes their place. Lists of runs cannot just be joined, since parts share chunks from before the split.
- **Cost:** the shard's archived index is written once more. Parts with a chunk that is lost for good stay apart.
- **Test:** `a_shard_whose_split_is_undone_gets_snapshots_with_all_of_its_index`.
