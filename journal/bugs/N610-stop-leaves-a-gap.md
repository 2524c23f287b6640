# N610: a stop could leave a gap in the archive

- **Found by:** a model that reviewed loosened tests.
- **Showed:** after a plain stop and the loss of the log's disks, `restore` now and then needed `--force`.
- **Cause:** log nodes archived different slots side by side.
- **Fix:** one node has all the waiting slots, for eight final slots in turn, and writes them in order. Up to four are read back meanwhile.
- **Test:** `no_record_is_written_before_its_parent`. The test of revoked keys has no `--force` again.
- **Cost and limits:** one node must read and write a record within a slot, where several shared a backlog. That was not timed at full size. Keeping the interleaved turns, with each node waiting for its parent, was rejected: one machine without its mount would hold up every third slot for eight, and the archive would fall ever further behind.
