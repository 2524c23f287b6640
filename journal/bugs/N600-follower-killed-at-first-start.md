# N600: a follower that was killed at its first start never started again

**Found by** a model tester of the system's assumptions.

**How it showed.** Every later start said "corrupt", until the directory was emptied.

**Cause.** The database makes its journal before its version file, and cannot open or create over that.

**Fix.** Each database is made under another name and then renamed, with a lock on the folder. One that has no tables at all is made again.

**Test.** `it_opens_after_a_kill_that_left_a_database_half_made`. **Cost.** None.
