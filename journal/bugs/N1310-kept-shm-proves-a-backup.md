# N1310: a backup of `/dev/shm` proved a backup of the disk

- **Found by:** a model tester of platforms, on 0.6.0.
- **Showed:** with `/dev/shm` on a volume, one voter came back from a copy of both volumes, counted as proven, and formed a log that lacked ten receipts.
- **Cause:** the mark was trusted wherever it lay, and overrode the stamp.
- **Fix:** the file must be on a tmpfs and have this boot's id, and a disk whose stamp shows a copy is suspect whatever the mark says.
- **Cost:** a container with `/dev/shm` on a disk takes each crash for a reboot, and says so at its start.
- **Tests:** `a_mark_counts_only_on_a_tmpfs_…`, and `CopiedWithMark` in the log's simulation.
