# N668: `restore` ignored anchors, and offered to roll final slots back

- **Found by:** a model tester of the fix of U33.
- **Showed:** with records 1 to 600 moved off and 1 to 20 put back, `restore` saw two histories. Its first choice, `--to 20:…`, gave up 831 final slots and printed no `LOST:`.
- **Cause:** it joined records only by their own headers, and treated parts that no hash links like histories that are known to differ.
- **Fix:** it follows anchors back across a gap that has records behind it. Anchors only link, so those of an abandoned history add no choice. Where they are missing, an older part is no choice while a later one that may descend from it can be restored. If the later one cannot, its slots are reported as lost.
- **Tests:** `anchors_join_old_records_to_their_own_history_alone` and `a_gap_with_no_anchors_does_not_let_a_history_be_rolled_back`. With later parts ignored, the second failed, since no loss was listed. With no anchor read, `anchors_keep_the_records_behind_a_gap` failed on two histories. The first test gives the tree its anchors itself, and passed. The tester's case failed without the fix.
- **Cost:** one read, in sequence, for each 256 slots of such a gap. To keep an older part that nothing tells apart from a later one, the operator must move the later records away.

## An anchor that cannot be read

- **Found by:** a model reviewer of that fix.
- **Showed:** `restore` stopped at it, whatever the operator allowed, though it did without a missing one.
- **Fix:** the gap stays open, and the later part's losses name the anchor. So a plain run refuses, and `--to` prints `LOST:`. The anchor is read again before anything is written, and the run stops if that works.
- **Rejected:** treating it as missing. An outage could then set old records aside with no `LOST:`.
- **The same elsewhere:** an unreadable snapshot stopped `restore` with no way out named. The error now names the object to move away, as for a record.
- **Tests:** `crates/restore/tests/unreadable.rs`. Without the fix, the anchor's test and the snapshot's each failed on the archive's bare error. The first also failed with the anchor treated as missing.
- **Cost:** one more read of each such anchor.
