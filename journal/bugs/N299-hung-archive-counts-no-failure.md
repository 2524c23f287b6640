# N299: a hung archive mount stopped archiving with no alert

**Found by** a model tester of operations, with Prometheus and the shipped rules. After 13 minutes 782 final slots were unarchived, and no alert had fired.

**Cause.** The look at the mount before each write had no time limit, nor had the voters' search. The search's failures were not counted either.

**Fix.** Every look at the directory, every token and every probe ends after 30 s. A search that fails is counted, so the count grows about twice a minute, however patient the writer has become.
A rule on the gap between the final and archived slots was left out: it would fire for a network with no archive.

**Test.** `a_look_at_a_mount_that_hangs_fails`. It fails without the fix. On a cluster with a hung mount each voter counted four failures a minute, for the four minutes that it ran. Prometheus was not run again.

**Cost.** A mount that takes over 30 s to answer counts as failing.
