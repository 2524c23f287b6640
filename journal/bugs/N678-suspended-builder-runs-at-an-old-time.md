# N678: a builder whose machine was suspended ran new transactions at an old time

**Found by** a model tester of the core. With the standby down, the builder's machine was suspended for 20 s. Up to 28 new transactions then read a timestamp that old, against the promised 15 s.

**Cause.** Between readings of the log's time, the builder counted on by the monotonic clock, which stops in a suspension.

**Fix.** Before each step it counts on by `CLOCK_BOOTTIME`, which does not stop. It discards a reading that spans a suspension, since that answer may be from before or after.

**Test.** `a_builder_whose_machine_was_suspended_seals_its_old_slot_before_it_runs_a_send`. It uses the fix's new call, so it was not run without it, and it does not cover the reading of the real clock.
The tester's script does: the bug showed in 4 of 4 rounds before the fix, and in none after.

**Left.** A hypervisor that hides a pause from that clock too leaves the old time until the next reading, 250 ms later.

Cost: one more reading of a clock in each turn of the builder's loop.
