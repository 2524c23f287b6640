# N1540: disks that were put back were ignored

- **Found by:** a model tester of the log, on 0.6.0.
- **Showed:** after a power cut two voters of three started empty, and the log waited. Their disks were put back, and one of them died again. The log served without up to 119 receipts, on the same branch.
- **Cause:** the third voter had salvaged the stream from the empty disks' answers, never surveyed again, and preferred that finding to a longer live tail.
- **Fix:** a salvage is kept only if [the rule](../one-rule-for-recovery.md) says to serve, and only until the next doubt. Its answers are merged with the live ones, so the longest of both counts.
- **Cost:** none.
- **Tests:** `disks_that_are_put_back_count_…`, and the simulator's `PutBack` with the planted `StaleSalvage`.
