# N1722: one old export that cannot be rebuilt stops the filling of every later gap (open)

- **Found by:** a model tester of the core's fixes. 0.6.0 has it too.
- **Showed as:** the records before the one that `archive prune` names are deleted. An older export is then deleted, as a damaged one would be. The restarted publisher repeats "cannot fill a gap", never prints `ready`, and leaves a new gap too, though the archive has all that it needs. Auditors stop there.
- **Cause:** the publisher's `fill_gaps` goes oldest first, and returns at the first failure. Its hold covers only the newest export, so `prune` frees records whose exports are still kept.
- **The fix to try:** fill the other gaps when one fails. Have `prune` print what the first kept export needs too.
- **Test:** none. The log's disks and the chain nodes must both have dropped the slot, which took the finder 150 s.
