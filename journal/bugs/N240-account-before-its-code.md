# N240: a scheduled frame ran a new contract as if it had no code

**Found by** a model tester of the engine, by reading. A test then showed it within a second, in three runs of three: `EXTCODESIZE` of a contract that an earlier transaction of the frame had created gave 0.
A model tester of the core showed it independently on a cluster, after 2, 20 and 61 plain reorgs: a client got the wrong receipt, verifiers rejected the record, and the builder was fenced.
It takes a builder that has cached the code as absent, as a redo's prefetch does. With the fix that case ran 657 reorgs with no wrong read.

**Cause.** A guess published its writes one at a time, accounts first and code last. A reader that learned the address only in its second run did not wait for the creation, and could run in between.
The committer checked no code, since a hash names its code for good. That is not true of its absence.

**Fix.** Code is published first. The committer also takes any guess that found code absent for stale.

Comparing code like any other key would have spoiled every guess of a factory, since a creation writes its code without reading it. The machine's cache of code was not poisoned: it checks the hash.

**Test.** `a_scheduled_reader_never_sees_a_new_account_without_its_code`. It is a race, and one run on crowded cores missed the bug. **Cost.** A second pass over a scheduled guess's keys.
