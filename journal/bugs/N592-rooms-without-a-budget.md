# N592: one sender's calls delayed everybody

**Found by** a model tester of execution. Four calls a second took bystanders' median wait from 6 ms to 300.

**Cause.** A guess checks each field of a total against each comparison, to know how far it may move. A program's limit did not count that. [N590's fix](N590-sums-without-a-budget.md) left up to eight checks for each operation.

**Fix.** A run has a second budget of about 1 ms for its sums. Past it, it notes no more, so those reads must be exact. Counting them in the first budget would have sent such calls to the plain machine.

**Test.** `sums_are_given_up_in_a_run_that_would_take_too_long_to_note_them`, which failed without the fix. In the finder's case the median wait is 5 ms.

**Cost.** A transaction with more than about 12,000 additions to totals is run again if those have moved.
