# N69: with one disk left of five voters, the manual's steps left the cluster down

**Found by** a model tester of backup and restore. `restore` refused, since a voter was not behind. The nodes then stopped at a lost frame.

**Cause.** One voter of five has three fifths of the frames.

**Fix.** `restore` counts the frames that the voter's log needs and no log disk has. If there are any, it rebuilds the final and
sealed slots [from all disks](K1-restore-drops-final-slots.md). On many machines it cannot tell a lost disk from one elsewhere, so there
it asks for `--replace-log`. `--force` would not do: it also gives up slots that another machine has yet to complete.

**Test.** `one_voter_of_five_and_the_chain_nodes_keep_every_sealed_slot` in `crates/cli/tests/cluster/restore.rs`.

**Cost.** The open slot's receipts are void, as after any restore.
