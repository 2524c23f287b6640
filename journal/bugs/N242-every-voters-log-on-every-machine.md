# N242: with no archive, `restore` needed ten times the history on every machine

**Found by** a model tester of the operator's tools. The second round filled the disks, after the real voters' logs had been renamed.

**Cause.** Without `--name`, a run wrote a log for every voter in the config, in each round. With no archive each log has every record.

**Fix.** It takes only the nodes whose key or data is in the directory, since a machine has only its own keys. The manual gives the room that is needed.

**Not chosen.** Going by the machine's addresses, which NAT and containers hide.

**Left.** A directory with every node's key, or with none, still gets every voter's log. `--name` avoids that.

**Test.** `restore_without_the_voters_disks` in `crates/cli/tests/cluster/procedures.rs`. **Cost.** None.
