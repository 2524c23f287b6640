# N153: chain machines restored without an archive that was added later

**Found by** a model tester of the operator's tools. Those machines used `DIR/restore`, never agreed with the log's, and were advised to use `--force`.

**Cause.** `plan --add --archive` and the manual said to copy the config only to the log's machines.

**Fix.** Both now say every machine. With no archive in its config, `restore` refuses, even with `--force`, if a chain store has sent some of its index to one.

**Test.** `restore_refuses_a_config_from_before_the_archive_was_added` in `crates/cli/tests/cluster/upgrade.rs`.

**Left** (`known_n153_…`), which is the case that the tester ran. A store shows that only some 300 slots after genesis, and does not name the archive. Otherwise the machines' `restored to` lines differ, and the message names the config.
