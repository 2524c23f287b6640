# N153: chain machines restored without an archive that was added later

**Closed** by [named histories](../histories.md).

**Found by** a model tester of the operator's tools. Those machines used `DIR/restore`, never agreed with the log's, and were advised to use `--force`.

**Cause.** `plan --add --archive` and the manual said to copy the config only to the log's machines.

**Fix.** Both now say every machine. With no archive in its config, `restore` refuses, even with `--force`, if a chain store has sent some of its index to one.

**Test.** `restore_refuses_a_config_from_before_the_archive_was_added` in `crates/cli/tests/cluster/upgrade.rs`.

That shows only some 300 slots after genesis, and the tester's cluster was younger. So a chain node also asks the log every 3 s, until it sees the archived slot rise, and then leaves `store/has-archive`.
The test is `a_young_clusters_store_shows_that_a_config_with_no_archive_is_stale`.

**Left** (`known_n153_…`). A young store that has not run for some 6 s, under this release, beside a log that archives. Nothing on its machine has heard of the archive then. The machines' `restored to` lines differ, and the message names the config.
