# N152: `restore` printed the same line everywhere, but the voters refused each other

**Found by** a model tester of the operator's tools. Only some machines' configs had a spare chain node. A voter then stopped with "not all from one `flotilla restore`", and running it again did not help.

**Cause.** The restored ledger listed nodes with no shards, and its hash is the log's first Raft term. The line that operators compare had only slot numbers.

**Fix.** Nodes with no shards are left out. The line ends with that hash, so any other difference shows before the start.

**Test.** `machines_print_the_same_line_just_if_their_voters_can_join` in `crates/cli/tests/cluster/restore.rs`. **Cost.** None.
