# Some stored formats had nothing that pinned them

- **Found by:** a model reviewer of the design.
- **Cause:** plans, inventories and shards' snapshots are positional, and had only the byte that all binary values begin with. A whole anchor or snapshot with another such byte counted as damaged, so `restore` would have offered to give up slots.
- **Fix:** that byte is now each object's version, and `restore` refuses an unknown one by name. Tests pin bytes that 0.4.0 wrote, in both directions. `reissued.json`, which no release has, names its format.
- **Rejected:** a second version byte, which 0.4.0 could not read after a roll back.
- **Tests:** `plans_inventories_and_pieces_have_the_bytes_of_release_0_4_0`, `a_snapshot_has_the_bytes_of_release_0_4_0_…`, `a_snapshot_that_is_unreadable_or_of_a_later_release_…`, `each_file_counts_in_its_own_format_…`, and a cluster that 0.4.0 restored, in `upgrade.rs`.
- **Cost:** none.
