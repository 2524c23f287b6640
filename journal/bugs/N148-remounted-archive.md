# N148: archiving never resumed after a hung mount was replaced

**Found by** a model tester of the last fixes. A `file://` archive's mount hung, was detached and was mounted again. Only a restart helped.

**Cause.** Calls to a detached mount may never return. The archiver and the mender waited for theirs with no limit, and others kept the 64 turns for good.

**Fix.** A call that takes over a second watches the kernel's table of mounts, which cannot hang. If the directory has another mount, the call is given up, and the new mount has its own turns.

**Not chosen.** Timeouts that free a turn: each leaks a thread while the mount hangs, until the node's own disk has none.

**Test.** `calls_that_hang_on_a_detached_mount_end_and_leave_the_next_its_turns`, with a made-up table.
On a frozen file system that was detached and replaced, the archive had stayed at 10 records of 71. It now gets all 71, also if the new one is empty.

**Cost.** Each detached mount keeps its threads until the node restarts. After about seven at the worst, the node says that its disk hangs.
