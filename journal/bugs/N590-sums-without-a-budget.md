# N590: looking for sums took gigabytes

**Found by** a model tester of execution. Twelve calls of 185,000 gas took the builder from 517 to 3,247 MiB, and its learner worked for 77 s.

**Cause.** `Trace::sums` followed each load to every use of its value, and kept each comparison that it met. 5,120 loads that were added up and compared 7,600 times made 39 million. No budget covered that work, and the library did not count what it kept.

**Fix.** All flows of a path share eight visits for each of its nodes. A path that overdraws them has no sums, so its reads must be exact. Every kept bound costs a visit, which also bounds the checks at each run. A fragment's size now includes its sums.

**Test.** `a_path_whose_every_load_reaches_every_comparison_is_given_up`. In the finder's case the builder now goes from 508 to 510 MiB, and the learner works for 0.1 s.

**Cost.** Such paths are run again when what they read has moved. No result changes.

**Without the fix.** With no limit on visits, the test failed because the tangled paths had sums. Counting sums in a fragment's size was not taken out.
