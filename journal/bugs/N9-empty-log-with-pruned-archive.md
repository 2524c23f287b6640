# N9: an empty log began a second history under a pruned archive

**Found by** a model tester of backup and restore. With slots 1 to 200 moved off and the disks lost, the voters started at genesis.

**Cause.** A starting voter probed only the 32 slots after its own.

**Fix.** It probes 32 each way. If the archive has none of those, it lists the later ones. That covers an old log as well as an empty one, and
a healthy start still lists nothing.

**Test.** `an_empty_log_stops_at_an_archive_whose_oldest_records_were_moved_off` in `crates/log/tests/cluster/archive.rs`.

**Cost.** 32 more `HEAD` requests at a voter's start.
