# U31: archiving did not resume when a hung mount was replaced

**Found by** a model reviewer of the known limits.

**Cause.** Hung calls keep their threads. Release 0.4.0 stopped reading the table of mounts, and only allowed more threads ever more slowly, for six hours.

**Fix.** A call that has waited for a second reads the kernel's table. If the mounts on the way to the directory have changed, all waiting calls are given up, and the new mount gets a pool of threads of its own. The table decides nothing else: the archive's id still says what is mounted. Probing the directory instead would lose a thread for each probe.

**Test.** `a_new_mount_serves_within_a_second_however_long_the_last_ones_hung`, which failed without the fix.

**A first fix** freed eight of the node's 512 blocking threads for each new mount, which lasted for twelve. `a_call_that_hangs_takes_none_of_the_nodes_threads` shows the difference.

**Cost.** A slow call may be given up once after a healthy remount. Each hung mount still keeps up to 128 threads and their buffers. Only killing a process frees those, but the simulator cannot run a child process, and every byte would cross a pipe.
