# N1722: one old export that cannot be rebuilt stops the filling of every later gap

- **Found by:** a model tester of the core's fixes. 0.6.0 has it too.
- **Showed as:** the records before the one that `archive prune` names are deleted. An older export is then deleted, as a damaged one would be. The restarted publisher repeats "cannot fill a gap", never prints `ready`, and leaves a new gap too, though the archive has all that it needs. Auditors stop there.
- **Cause:** the publisher's `fill_gaps` goes oldest first, and returns at the first failure. Its hold covers only the newest export, so `prune` frees records whose exports are still kept.
- **Fix:** a gap whose rebuild fails is passed over, and its error comes once the later ones are filled.
- **Limits:** the lost export stays lost, so `ready` is not printed and nothing expires. `prune` still frees the records of exports that are kept.
- **Test:** `a_gap_that_cannot_be_rebuilt_holds_up_no_later_one`.
