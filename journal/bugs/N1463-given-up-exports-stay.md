# N1463: exports that a restore gave up could stay for good

- **Found by:** a model tester of the index.
- **Showed as:** the exports' store was out of reach through a restore. Afterwards `verify --exports` called the true history `invalid`, and indexers stopped.
- **Cause:** the loop that fills gaps stored new slots before the other loop had checked the bucket. That check ends at the newest true export, so it never saw the false ones below.
- **Fix:** neither loop runs before the check. Each write is tied to a final record, and is given up if the log no longer has that once the export is fetched.
- **Left:** a bucket that 0.6.0 left in this state is not mended by itself.
- **Cost:** two more calls to the log for each export.
- **Tests:** `nothing_is_stored_above_exports_that_a_restore_may_have_given_up`, and the model of N1312.
