# N151: a drained chain node that was switched off stopped every cold start

**Found by** a model tester of the operator's tools. The log waited for it after each power cut, and `vouch` counts for one start.

**Cause.** N111's fix waits for every node that a voter's config gives shards, and `shards` rewrites only the operator's copy. A config has no version, so the voter could not tell which was older.

**Fix.** Once the log serves, a voter notes the placement's version in an empty file that is named for its config's shards. A log with that version or a later one overrides that config. The note is beside the log, so an old disk with a newer config has none, and waits as before.

**Not chosen.** Going on once the log's own holders have answered: they may be from the same old backup.

**Left.** Earlier releases left no note, so the first start after an upgrade needs the newest config on the voters, or one `vouch`.

**Test.** `a_cold_start_waits_for_a_node_that_only_the_config_gives_shards_if_that_may_be_the_newer`. **Cost.** One empty file for each config.
