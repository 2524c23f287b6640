# N401: mending a run of damaged records took a quadratic number of requests

**Found by** a model tester of the operator's tools. The fix for N389 caused it.

**Cause.** Each slot looked for the nearest readable record, and read the whole damaged run again to find it.

**Fix.** A run of `restore` remembers which headers are damaged.

| Damaged records | 100 | 200 | 400 |
|---|---|---|---|
| Requests before | 13,241 | 44,641 | 167,441 |
| Requests after, with N400's fix | 4,019 | 5,319 | 7,919 |

**Test.** `a_run_of_damaged_records_is_not_read_again_for_each_of_them`, which failed without the fix.
