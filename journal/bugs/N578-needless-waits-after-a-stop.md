# N578: the log asked for a vouch that it did not need

**Found by** model testers of the log and of a launch. It waited for a drained node after a power cut, and for builders after two missing disks were back.

**Cause.** A voter dated only the config that it ran with, so one that was copied in later might have been newer than the log. And a doubt that was raised over empty disks kept that mark until the voter restarted.

**Fix.** A voter notes each placement that it applies, and so recognises any config that was written from one. The wait for builders ends once a starting voter has found too few disks empty, and the guard finds the same. No log fills during a doubt, so those disks were put back. A version in the config would have been simpler, but 0.4.0 refuses unknown keys.

**Test.** `a_config_that_the_voters_never_ran_does_not_make_them_wait_for_a_drained_node` and `the_log_serves_once_two_missing_disks_are_back`.

**Cost:** a voter writes an empty file for each placement that it applies. The config's format is unchanged, and the log waits in fewer cases. Not timed.
