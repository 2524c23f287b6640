# N1355: a voter whose disk hung kept every frame in memory

**Found by** a model tester of limits. That voter had 961 MiB after 680 MB of frames, and the others 290.

**Cause.** Unsynced bodies were bounded only by their number, and those past it waited in memory too.

**Fix.** At most 128 MiB wait for the disk, which is the largest frame. Another body waits 1 s for room, which slows its sender, and is then refused. The audit fetches it later.

**Test.** `a_voter_whose_disk_hangs_keeps_only_so_many_bytes_of_bodies`. In the tester's case the voter now has 447 MiB, and the others about 300.

**Cost.** A semaphore's permit for each body.
