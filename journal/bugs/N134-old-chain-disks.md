# N134: `restore` could not use slots that chain nodes stored under 0.2.0

**Found by** a model tester of restore's fixes. Final slots that only those disks had were given up, with a `LOST:` line.

**Cause.** Those stores have no record headers.

**Fix.** `flotilla_chain::rehead` makes them again. Blocks give the summaries, witnesses give the roots and the record's hash, and the parent gives the ancestors. The timestamp, branch, rules and count of frames are
searched for, until the hash matches. So a wrong header cannot come of it. Bringing the slots back as only sealed would have spared the roots, but works for at most `max_unfinal_slots`.

**Test.** `an_old_releases_chain_nodes_make_up_for_what_the_archive_lacks` removes the voters and every archived record from both releases' fixtures, and gets each record back byte for byte.

**Limit.** It needs the slot's witnesses, which nodes keep for 16 to 4,096 slots. It stops, with a `LOST:` line, at a slot that follows a pause of over a day, over three reorgs, or a restore under 0.2.0.
