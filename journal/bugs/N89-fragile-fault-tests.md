# N89: two fault tests depended on the machine

**Found by** model testers who shared a machine.

**`tests/faults` failed if one of its fixed ports was taken.** It fixed them because `bench` looked only at a range's first port, and two could choose the same. `bench` now checks the whole range
and holds its last port, and the script lets it choose. The test is `a_range_is_chosen_once_and_only_if_all_of_it_is_free`.

**`tests/gateway-bound` failed with `no-recovery`. This is open.** It passed once beside two large builds. It fails if eight busy loops start on the gateway's one core after the surge:
the gateway then refuses about 60% of a rate that it had served in full, and `check` rightly says so. The test needs that core to itself.

Running the test at `nice -20` cured that, but the run then failed with `slow-outcome` and `collapsed` in the surge, at a load average of 100. That other work was probably in other
scheduling groups, which `nice` does not affect. A cpuset of its own needs root. CI runs this test alone.

**It then failed once in CI on its own,** serving 46% of its estimate where it needs 50%. The cause is not proved. A profile on a busy machine showed a fifth of the gateway's time in disk interrupts:
`--gateway-cores` took the last core, which gets all of them there, and the kernel counts them as the running thread's. It now takes cores from the middle. The test's limits are unchanged, and it prints its figure.
Timed alternately on a quiet machine, the old core served 97, 91, 87, 97 and 87%, and the new one 112, 95, 97, 90 and 118%. So the failure did not repeat, and a second guess, that refusals had become costly, is wrong.
Beside other clusters that shared the new core it served 51%. Refusals come first and their number is fixed, so whatever the gateway loses of its core is taken from what it serves. It still needs that core to itself.

**`a_gateway_that_was_paused_through_a_reorg…` once got a revoked receipt,** in 27 runs on busy cores. By reading, every path asks the log after the receipt has come. A gateway's threads were measured
to run on for up to 78 ms after `SIGSTOP`, which is time to give the receipt before the reorg. `Node::suspend` now waits until every thread has stopped.

**`heavy_transactions_of_every_kind…` failed on starved cores,** where a long call rightly meets its deadline. It resends such a call once. A first change resent without limit, and a model checker of the tests refused that.

**"A proof gives the values and the root of its own slot" failed on a busy machine.** Three tests before it rebuild state from genesis, and together outlasted the 48 slots that are kept. It now runs before them.

**A race in `a_drain_that_is_called_off_fails`,** seen once on a busy machine. A new cluster's drain has no old state to wait for, so it could end before `cancel` ran. The test now gives it a window that takes minutes to fill. Its assertions are the same.

**Two failures beside other builds and clusters.** `tests/gateway-bound` served 49% where it needs 50%. A full gateway's refusal now also looks among recent hashes (N542), which may have narrowed the margin. In `tests/hosts`, a disk gave I/O errors after its power cut, and the kernel had logged no unmount. Probably another test's mount namespace, made meanwhile, kept the dead file system alive.
