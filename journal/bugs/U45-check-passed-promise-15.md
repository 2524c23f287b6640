# U45: `check` passed a breach of promise 15

- **Found by:** a model review of the manual.
- **Showed:** `reordered` and `stale-read` were printed, and the exit code was 0.
- **Cause:** they were left out of the verdict, though merged histories already widen every request by its generator's clock error.
- **Fix:** they fail the check, and are still counted apart.
- **Test:** `time_that_runs_backwards_is_counted_apart_and_fails`.
- **Cost:** none.
- **Without the fix:** with promise 15 left out of the verdict, the test got `Ok` for a reordered history.
