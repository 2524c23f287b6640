# N1304, N1314: folder markers stopped `archive prune`

- **Found by:** two model testers, of the platform and of public reports.
- **Showed as:** "shards/snapshots/snapshots is no shard's folder", after a tool had copied the archive.
- **Cause:** such tools store an empty `folder/`. The client drops the slash, so the folder was listed inside itself.
- **Fix:** a bucket's listing leaves the folder's own key out.
- **Test:** `a_folders_marker_is_no_object_in_it`.
