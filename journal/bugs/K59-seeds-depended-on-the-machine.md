# K59 and K68: seeds depended on the machine, and one never ended (partly open)

**Found by** a model developer, in 4,387 seeds on a second machine.

**Cause.** Work is counted in allocations, so whatever a node read from the real machine moved its clock. Libraries size themselves by the count of cores, the log reads the table
of mounts, and `foldhash` seeds itself from the addresses of stacks, which the kernel chose. Seeds 3 and 55 each had one digest on eight cores in a mount namespace, and another on one core outside it.

**Fix.** The simulated kernel answers `sched_getaffinity`, has no files under `/proc`, `/sys` and `/etc`, and places the stacks. Both seeds then had one digest in both settings.
A run also fails as `livelock`, naming the busiest hosts, once it has done 600 million units of work. A loop that makes no system call still ends at 300 s of CPU.

**A second cause.** One commit still passed on one machine and failed on another. Changing `ulimit -s`, which moves all that the kernel maps, changed a seed's digest too. Threads' local storage fell into other gaps, and so into
another order, and trees that are keyed by its addresses allocate by that order. The simulation now places that storage, has its own heap at a fixed address, and seeds `foldhash` itself, which had used the addresses of a function and a static.
The last two alone did not cure it, nor did taking futexes out of their tree. With all three, seed 4 had one digest under four limits. The executable's path and the limit on open files never mattered.

A digest still depends on the compiler and the profile. They decide how much is allocated, and the depths of stacks, with which `foldhash` seeds each table.

**Test.** `a_seed_repeats_its_run_exactly` runs its second copies with no limit on the stack. There is none for the first cause. Pinning each second copy in `a_seed_repeats_its_run_exactly` to one core made it take over 200 s on a busy machine.

**Open.** No second machine was tried. Signatures take another path with AVX-512 IFMA, though by reading it allocates the same. Another kernel may list a directory in another order.
K68's seed did not come back in a few hundred more. Nothing was done about the three fixes whose removal the simulation missed.

**Cost.** None.
