# K66: CI left out every workload that is known to fail (fixed in part)

**Found by** a model reviewer of the tests.

**Fix.** `tests/faults` runs `pile-up`, `bots`, `v3-rush`, `long-calls` and `takeover-with-backlog` at a fortieth of their rates, and they must keep every promise. That tests their mixes and faults, not their load, for which `tests/known-sizes` has expected failures.
`.ci/run` also has power cuts, Ethereum's state tests and the status page.

**Left.** Fuzzing is not in CI, the state tests are Cancun's, and Raft's messages and the archive's objects have no fuzz target.

**Cost.** About 90 s of CI.
