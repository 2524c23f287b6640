# N99: a builder that reached only the log's leader kept its epoch for over 3 s

**Found by** a model tester.

**Cause.** A frame that could not be stored stopped the heartbeats only after 3 s, since slow disks must not cause a takeover.

**Fix.** After 400 ms the builder asks each log node something that needs no disk. If too few answer that or acknowledge a body in 500 ms, it stops its heartbeats.

**Test.** `a_builder_that_reaches_only_the_leader_is_replaced_in_two_seconds`. It first failed for over half of its seeds, and the simulation's model builder seemed to be succeeding itself. It passes with that ruled out, as it is for a real builder.
