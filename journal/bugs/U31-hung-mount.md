# U31: archiving did not resume when a hung mount was replaced

**Found by** a model reviewer of the known limits.

**Cause.** Hung calls keep their threads. Release 0.4.0 stopped reading the table of mounts, and only allowed more threads ever more slowly, for six hours.

**Fix.** A call that has waited for a second reads the kernel's table. If the mounts on the way to the directory have changed, all waiting calls are given up, and eight threads are made free. The table decides nothing else: the archive's id still says what is mounted. Probing the directory instead would lose a thread for each probe.

**Test.** `a_new_mount_serves_within_a_second_however_long_the_last_ones_hung`, which failed without the fix.

**Cost.** An archive may hold 224 of a node's 512 blocking threads, where it held 128. That lasts for twelve mounts whose calls never return. A slow call may be given up once after a healthy remount.

`known_u31_…` shows that the thirteenth gets no thread.
