# N1853: two tests with time limits ran on shared cores

- **Found by:** CI, where `redo.test.mjs` once took 17.4 s for a redo that may take 15, and repeated runs on overloaded cores, where `check` found a receipt of 1,101 ms in `first_block.rs`.
- **Cause:** both ran in the stage `clusters`, beside a dozen other clusters. The redo's budget counts CPU time and the test counts wall time, so the neighbours decided the result.
- **Fix:** both run in the stage `timed`, on eight cores of their own, like every other test that `check` judges by its waits. Their limits and workloads are the same.
- **Margin:** alone on eight cores of a busy machine the redo took 8.0 and 9.6 s. Sharing those with one overloaded cluster, it took 15.6 s.
