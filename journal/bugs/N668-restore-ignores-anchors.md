# N668: `restore` ignored anchors, and offered to roll final slots back

- **Found by:** a model tester of the fix of U33.
- **Showed:** with records 1 to 600 moved off and 1 to 20 put back, `restore` saw two histories. Its first choice, `--to 20:…`, gave up 831 final slots and printed no `LOST:`.
- **Cause:** it joined records only by their own headers, and treated parts that no hash links like histories that are known to differ.
- **Fix:** it follows anchors back across a gap that has records behind it. Anchors only link, so those of an abandoned history add no choice. Where they are missing, an older part is no choice while a later one that may descend from it can be restored. If the later one cannot, its slots are reported as lost.
- **Tests:** `anchors_join_old_records_to_their_own_history_alone` and `a_gap_with_no_anchors_does_not_let_a_history_be_rolled_back`. They were not run without the fix. The tester's case was, and failed.
- **Cost:** one read, in sequence, for each 256 slots of such a gap. To keep an older part that nothing tells apart from a later one, the operator must move the later records away.
