# N114: `restore` replaced a running voter's log

**Found by** a model tester of the operator's tools, who ran it from a second copy of the cluster's directory, with `--data-dir`.

**Cause.** Any failure to read a node's data, the node's lock included, counted as damage.

**Fix.** Only corruption counts as that. A lock, a newer format, another cluster's data or a failed read stops the command before it changes anything, with `--force` too.

**Test.** `a_running_nodes_data_is_left_alone_by_a_restore_from_another_directory` in `crates/cli/tests/cluster/restore.rs`.

**Cost.** A store that fails in some other way must be moved aside by hand.
