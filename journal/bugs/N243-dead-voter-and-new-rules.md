# N243: the manual's cure for a move to new rules did not work for a dead voter

**Found by** a model tester of the operator's tools. The manual said to remove a dead node from the voters' configs. A config with four voters is refused.

**Cause.** The text was wrong. The wait is right: a voter that is away may return with a release that lacks the rules.

**Fix.** The manual says to replace a voter's machine. There is no new test, since `crates/cli/tests/cluster/procedures.rs` replaces one as printed.
