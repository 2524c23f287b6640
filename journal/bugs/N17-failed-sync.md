# N17: after a failed sync, a restart trusted the page cache

**Found by** a model tester of what the code relies on, by reading.

**Cause.** Linux marks the pages of a failed write-back as clean, and reports the failure once. The restarted node read them back, and counted a copy that its disk lacked.

**Fix.** Recovery syncs the newest segment and drops it from the cache before it reads. What never reached the disk is then a torn tail.

**Test.** `a_record_that_a_failed_sync_left_only_in_the_cache_does_not_count`, with a model of the cache. No real device was made to fail. **Cost.** A start reads up to 64 MiB from the disk.
