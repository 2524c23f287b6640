# N1651: after final slots are given up, attesters that read an immutable copy never sign again (open)

- **Found by:** a model tester of the operator's tools.
- **Showed as:** the bridge's steps for a restore are followed. The copy, which the manual wants safe from overwrites, still has the given-up record. Attesters log that the export and the archive have different records, without end. A freeze follows unless each gets another copy.
- **Cause:** a record's name has only its slot, and `fetch` in the exports' `feed.rs` reads no other.
- **The fix to try:** put the history in the name of a record that follows a restore. That changes the archive's format for every reader, and was not built. The restore's steps and the attester's error now ask for a new copy.
- **Test:** none yet.
