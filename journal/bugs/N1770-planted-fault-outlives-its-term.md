# N1770: a planted fault outlived its builder's term

- **Found by:** the simulation in CI, in one seed of 128, as `torn-snapshot`.
- **Showed as:** a builder was told to publish half a call, and was deposed 16 ms later. It did so when it next built, two reorgs later. `check` excuses such a lie only until the next reorg, so it reported the read.
- **Cause:** the hook for tests, and not the product. Verifiers rejected that record as usual.
- **Fix:** a builder forgets such faults when its term ends. The judge is unchanged.
- **Left:** one that is told just after it was deposed still keeps the fault.
- **Test:** `a_planted_fault_that_found_no_frame_ends_with_its_builders_term`.
