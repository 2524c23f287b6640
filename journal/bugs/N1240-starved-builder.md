# N1240: a builder that lacked cores kept its job

**Found by** a run of the main workload, in which a builder's host withheld five of its eight cores, and it refused 1.1 million sends beside an idle standby. A model tester of limits reduced it to one core.

**Cause.** A stall counted only in a process that got under half of one core.

**Fix.** Builders [compare the cores that they can get](../work-done.md#the-builder), and one whose threads wait gives way to a standby that can get far more.

**What is left.** A builder keeps its job if only one of its cores is slow, or if other processes take them and the standby has neither idle cores nor more of them.

**Tests.** `a_builder_gives_way_only_if_it_waits_for_cores_that_its_standby_has` and its neighbours, and `threads_that_share_a_core_wait_for_it`.

**Cost.** Twice a second, a builder reads one small file of `/proc` for each of its threads.
