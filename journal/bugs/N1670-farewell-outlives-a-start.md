# N1670: a farewell can outlive a start, and then vouches for a snapshot

**Found by** a model that was fixing N1404, by reading, and shown in the log's simulation on 0.6.0's code. It has not been run on real processes.

**How it shows.** A voter has SIGTERM, and starts again with no reboot while the keeper of its farewell is cut off. It and the third voter commit frames that the keeper lacks. It then comes back from a snapshot of the time when it was stopped, with the third voter dead. It and the keeper serve without those frames, with no vouch. That is a loss with one old disk.

**Cause.** A farewell relies on every other start reaching a keeper. One whose disk is proven by its machine's memory needs only some majority, which may have no keeper in it.

**Fix, in part.** A running voter probes every other four times a second. That probe now names its process, so a keeper that missed the start learns of it as soon as the two meet.

**Still open** if the keeper stays cut off from that voter from its start until the snapshot is put back. The keeper and the snapshot then see just what they would after an orderly reboot with the third voter dead. So one of the two starts must be refused. The way left is to note the keepers on the disk, and have the proven start wait for one of them or for a majority that leaves it out. A restart would then need a vouch if its keeper had died, even with no reboot.

**A full fix was built, and is not in this release yet.** A voter notes its keepers in its machine's memory, and its next start counts as proven only once one of them has answered. Alone, that would tie a healthy cluster's plain restart to its keeper, so a voter also leaves a farewell only if the log cannot do without it. The log's own tests passed with it. It costs the half of N577 that works today: a reboot while the other peer dies. By reading, the bug needs no snapshot either: the stale farewell also answers for its voter when the third comes back with an empty disk.

**Tests.** `a_keeper_that_missed_a_start_lets_no_later_one_use_the_farewell`, and `known_n1670_…` for the rest.

**Cost.** One field in that probe.
