# K59 and K68: seeds depended on the machine, and one never ended (partly open)

**Found by** a model developer, in 4,387 seeds on a second machine.

**Cause.** Work is counted in allocations, so whatever a node read from the real machine moved its clock. Libraries size themselves by the count of cores, the log reads the table
of mounts, and `foldhash` seeds itself from the addresses of stacks, which the kernel chose. Seeds 3 and 55 each had one digest on eight cores in a mount namespace, and another on one core outside it.

**Fix.** The simulated kernel answers `sched_getaffinity`, has no files under `/proc`, `/sys` and `/etc`, and places the stacks. Both seeds then had one digest in both settings.
A run also fails as `livelock`, naming the busiest hosts, once it has done 600 million units of work. A loop that makes no system call still ends at 300 s of CPU.

**Test.** None for either. Pinning each second copy in `a_seed_repeats_its_run_exactly` to one core made it take over 200 s on a busy machine.

**Open.** No second machine was tried. Signatures take another path with AVX-512 IFMA, and another kernel may list a directory in another order.
K68's seed did not come back in a few hundred more. Nothing was done about the three fixes whose removal the simulation missed.

**Cost.** None.
