# N1850: two tests looked for the archive's folder as soon as a slot was final

- **Found by:** CI, once, two seconds into `the_archive_alone_has_the_priority_calls_of_the_newest_history`.
- **Cause:** the test's. The first write makes the network's folder, and a voter writes only after two reports to the leader, 250 ms apart. Slots of 100 ms can be final before that. Nothing promises that a final slot is archived at once.
- **Fix:** `Cluster::archive_folder` waits for it, and replaces four listings. `a_snapshot_from_before_a_split_restores_the_parts` had the same race. No assertion has changed.
