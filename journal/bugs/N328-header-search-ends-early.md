# N328: `restore` could not make an old slot's header after four reorgs there

**Found by** a model tester of upgrades. A network of 0.2.0 with no archive had four reorgs at one slot, and lost its log. `restore` could use nothing from that slot on.

**Cause.** Those stores keep no headers, so `restore` searches for the branch and timestamp that give the record's hash. It tried three reorgs.

**Fix.** It tries 64 if the slot opened within ten minutes of its parent.

**Longer stops.** Past the end of its search, `restore` refuses, and changes nothing without `--force`. The operator moves that end with `--longest-stop-days`, at one or two million hashes a day. `a_header_is_found_after_as_long_a_stop_as_the_operator_names` was an expected failure before.

**Test.** `a_header_is_found_after_many_reorgs_at_its_slot`. It failed without the fix. **Cost.** About 600 more hashes for each such slot.
