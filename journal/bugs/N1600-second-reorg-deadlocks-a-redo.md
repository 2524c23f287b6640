# N1600: a second reorg stopped a redo of long calls for good

- **Found by:** a model tester of the core.
- **Showed as:** sixteen calls of 100 ms to one contract were being redone when another reorg came. Nothing was sealed again, and the builder kept its job.
- **Cause:** a contended long call runs only with the one reservation. Its holder was now behind another call that waited for it, and each offer renewed it.
- **Fix:** strict order takes no reservation. Nothing yielded to one there, and what a redo owes is already kept still.
- **Cost:** none seen. Calls that are behind may each run once more on state that goes stale.
- **Test:** `a_redo_of_long_transactions_ends_wherever_another_reorg_restarts_it`.
