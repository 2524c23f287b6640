# N89: two fault tests depended on the machine

**Found by** model testers who shared a machine.

**`tests/faults` failed if one of its fixed ports was taken.** It fixed them because `bench` looked only at a range's first port, and two could choose the same. `bench` now checks the whole range
and holds its last port, and the script lets it choose. The test is `a_range_is_chosen_once_and_only_if_all_of_it_is_free`.

**`tests/gateway-bound` failed with `no-recovery`. This is open.** It passed once beside two large builds. It fails if eight busy loops start on the gateway's one core after the surge:
the gateway then refuses about 60% of a rate that it had served in full, and `check` rightly says so. The test needs that core to itself.

Running the test at `nice -20` cured that, but the run then failed with `slow-outcome` and `collapsed` in the surge, at a load average of 100. That other work was probably in other
scheduling groups, which `nice` does not affect. A cpuset of its own needs root. CI runs this test alone.
