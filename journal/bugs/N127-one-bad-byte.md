# N127: one bad byte made `restore` ignore a whole disk

**Found by** a model tester of `restore`, who flipped one byte on each voter's disk. 166 of 191 final transactions were gone, with no `--force` and no `LOST:`.

**Cause.** `restore` opened the frames' journal as a node does, which fails at the first corrupt record. The disk then counted as holding nothing.

**Fix.** A corrupt journal of frames is read past its damage, and the voter's Raft log still says what was final. Such a disk does not count as one that can go on.
Damage that hides what was final, in a Raft log or a chain store's head, counts as a loss: it needs `--force`, and prints `LOST:`.

**Tests.** `one_damaged_frame_does_not_cost_the_rest_of_a_disk` and `a_disk_that_hides_what_was_final_is_given_up_only_by_force` in `crates/cli/tests/cluster/restore.rs`.

**The rest** came later:

| Corrupt | What is used | Test |
|---|---|---|
| A Raft log | The frames, and the listings of final slots that lie among them | `the_frames_beside_a_corrupt_raft_log_are_used` |
| A store's head | Its headers and blocks. A slot was final if it has roots and `FINALITY_DEPTH` descendants. | `the_blocks_beside_a_stores_corrupt_head_are_used` |
| A segment's head | Its records. The salt comes from running the last record's CRC backwards. | `the_frames_after_a_segments_corrupt_head_are_used` |

The first two still need `--force`, since the damage may hide a later final slot. Taking the salt from any record that fits would let users' data pass for a record, so a segment whose head and end are both damaged stays unread.
