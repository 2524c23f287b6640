# N128: `restore` replaced a lagging voter while intact ones on other machines refused

**Found by** a model tester of `restore`, who followed the manual on each machine. The log then stayed down, and the error's advice removed the intact logs, with the open slot's receipts.

**Cause.** Each run looked only at its own machine's voters, and a refusal left no trace.

**Fix.** A run that finds an intact voter leaves a notice in the archive's `salvage/`. Runs elsewhere refuse while no later slot is known to be final.
One that came too early has written a log, which the second round sets aside. A run that does restore withdraws the notice.

**A failed attempt** took a voter for local if the run looked for its data. With no `--name` it looks for every node's, so the tester's case still failed.

**Test.** `an_intact_voter_on_another_machine_stops_a_restore_and_undoes_an_early_one` in `crates/cli/tests/cluster/restore.rs`.

**Cost.** If that voter's disk is lost after its notice, the others need `--replace-log`. A voter that was restored too early starts empty, and not from its earlier data.
